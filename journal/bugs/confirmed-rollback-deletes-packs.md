# A deletion erased packs while a router had not answered

**Found by** an independent model-run test, on real processes.

**How it showed:** After a wrong `routers confirm`, `delete` left 9 of 36 replicas. The restore from the third router brought back a title without packs.

**Cause:** The suspension of deletions guarded the catalog's expiries, but not an owner's deletion.

**Fix:** Gateways discard nothing, and the gate deletes no replica of a deleted title or of an unsaved pack, while `Scope::allows_erasure` is false.

**Cost:** Deleted titles keep their space until that router or archive answers or is removed.

**Test:** `tabs_keep_a_deleted_titles_packs_while_a_router_may_have_further_commands` (simulated).
