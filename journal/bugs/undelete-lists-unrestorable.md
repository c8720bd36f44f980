# `undelete` listed titles that it could not restore

**Found by** an independent model-run test of the command line.

**Symptom.** Without an archive, a deleted title was listed with 30 days left.

**Cause.** The list lacked the check for an archive that the restoration has.

**Fix.** The list is empty while no archive is enrolled. For the time after an enrollment, see
`undelete-lists-title-deleted-between-archives.md`.

**Cost.** None.

**Test.** `delete_asks_on_a_terminal_and_its_links_never_work_again`.
