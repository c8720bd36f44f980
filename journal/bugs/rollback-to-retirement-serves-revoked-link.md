# Rolled-back routers ignored an archive that had been readmitted since their snapshots

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The snapshots were from a time at which the only archive was retired. After the rollback the routers were ready,
a revoked link played, and a saved title was missing (3 of 3).

**Cause.** Routers compared no log of a retired archive, because retirement is also how the operator discards one.

**Fix.** The catalog records which retirements discarded nothing. If such an archive has an authentic position in the current
history that the catalog lacks, one command enrolls it again and records the conflict. A second retirement then discards its
log. The position alone cannot show whether a log includes the retirement, because term IDs are random.

**Cost.** Routers do not wait for a retired archive, so they serve until it connects, as they do for an archive that enrolled
after their snapshots.

**Test.** `rollback_of_a_readmission_is_a_conflict_that_a_restore_ends` and
`second_retirement_discards_the_log_of_a_readmitted_archive`.
