# Six networks could keep returning tabs from registering

**Found by** an independent model-run audit, from reading.

**How it showed:** In a test, invented inventories from seven networks filled a gateway's 96 MiB, and a tab with 256 packs was refused.

**Cause:** The [budget for unproved statements](unknown-serials-exhaust-routers.md) served whoever came first.

**Fix:** A new inventory displaces the untrusted tabs of networks that have claimed over twice as much as its own would. Refusing a tab of 256 packs now takes about 6,000 networks, by calculation.

**Cost:** While a gateway's budget is full, an honest tab with a large inventory can be disconnected before its first challenges. It registers again.

**Test:** `networks_with_large_inventories_give_way_to_a_returning_tab`.
