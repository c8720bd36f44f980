# The simulator's checker excused two replicas too often

**Found by** an independent model-run audit, from reading.

**How it showed:** With `relies_on_returns`, P7 accepted two replicas beside an archive or two closed stores, however few tabs had returned.

**Cause:** The checker lacked the manual's condition on that share.

**Fix:** It requires over 55% of returned tabs, below which routers never rely on returns.

**Cost:** None.

**Test:** `closed_stores_excuse_a_third_replica_only_while_most_tabs_have_returned`.
