# Retiring an archive erased deleted titles

Found by an independent model-run test of earlier leads. `archives retire` of a lost archive, seconds before its
successor started, deleted the only replicas of a title that `undelete` still listed.

Cause: a deleted title's replicas could go as soon as no archive was enrolled.

Fix: `RetireArchive` puts a `RetentionHold` on every deleted title. The tabs keep such a title until an archive proves
that it has it, or its 30 days end. A title that is deleted while no archive is enrolled goes at once.

Cost: after the last archive is retired, earlier deletions take space on tabs for up to 30 days. Only their third
replicas give way to endangered packs.

Test: `retention::tabs_keep_a_deleted_title_for_the_successor_of_a_retired_archive`. It replaces
`tabs_drop_a_deleted_title_when_the_last_archive_is_retired`, which asserted the bug.
