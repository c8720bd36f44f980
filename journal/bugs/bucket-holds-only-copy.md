# One bucket became the only copy of most films

**Found by** an independent model-run test, on real processes.

**How it showed:** With default settings, 5 to 7 of 9 titles left the tabs, which had space for a replica of each. When the bucket lost its objects, 3 to 6 were lost.

**Cause:** Every bucket declared itself redundant, and routers believed it.

**Fix:** A bucket is one archive. Only the operator's command `archives declare-redundant` makes it more; see [the rules for archives](../single-store.md).

**Cost:** Beside one bucket, packs have three replicas instead of two, and an upload is refused when the tabs cannot keep one replica of everything.

**Test:** `one_archive_replaces_last_replicas_only_while_the_operator_declares_it_redundant` (simulated). A registration can no longer state its redundancy.
