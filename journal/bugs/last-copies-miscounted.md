# Three counts missed last copies

**Found by** a model-run reading of the storage code.

| Count | Missed | Fix |
| --- | --- | --- |
| A volunteer's last replicas | Surplus, moving and damaged replicas. A paused tab with the only copy of 22 packs was told 0 | `Directory::list_sole_copies` includes excluded replicas |
| Sole copies in `archives retire` | Unreadable packs, and all packs of an archive that was on probation, had not listed them, or that the router did not see | The same function. Without a count, the command waits until the archive has one or is offline, and then refuses |
| The manual's completeness check | The packs of deleted titles | `unarchived_pack_count` includes those that still have a copy |

**Cost.** `archives retire` waits up to 15 s for an archive that has just stopped.

**Tests.** `surplus_replicas_count_as_last_ones_once_the_other_holders_have_left`, `archive_keeps_packs_that_it_cannot_read_for_a_while`
and `second_archive_is_incomplete_until_it_has_the_packs_of_deleted_titles`.
