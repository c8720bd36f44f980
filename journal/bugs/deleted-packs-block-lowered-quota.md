# A deleted title's packs kept a tab above its lowered quota

**Found by** an independent model-run test of the core.

**Symptom.** The only archive was offline and a title was deleted. A tab with 151 MiB and a new quota of 70 MiB still had over 140 MiB after 90 s.

**Cause.** The gateway took 16 candidates to move, and only then skipped those of deleted titles, which were the same in every scan.

**Fix.** It filters first. The packs of a deleted title also move while they await an archive, because repair copies those.

**Cost.** None.

**Test** (simulated). `retention::lowered_quota_moves_live_and_deleted_packs_while_the_archive_is_offline`.
