# A deleted title on uncounted replicas was never archived

**Found by** an independent model-run test of storage, as a lead. In simulation, an archive got 0 of 22 packs whose only replicas were
surplus, and 6 of 22 from a tab above its quota. `undelete` would have lost the others once that tab left.

**Cause.** A deleted title's pack without a counted copy got no task, neither for a tab nor for an archive.

**Fix.** It gets both while any tab has a replica, counted or not.

**Cost.** Copies from damaged replicas of a deleted title are retried, at intervals that grow to 5 minutes, until its 30 days end.

**Tests** (simulated). `durability/retention.rs`: `archive_copies_a_deleted_title_from_surplus_replicas`,
`archive_copies_a_deleted_title_from_the_excess_of_a_lowered_quota` and
`deleted_title_is_repaired_from_surplus_replicas_while_the_archive_is_offline`.
