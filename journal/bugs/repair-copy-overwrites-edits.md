# A repair erased a confirmed edit

**Found by** an independent model-run test of the command line, and of Studio.

**Symptom.** When the source yielded other bytes, the repair saved a copy under new keys. The copy had an old cut and
the names from before an edit, and became the latest revision.

**Cause.** The fallback committed metadata from a stale base onto the current parent, with no check of the base.

**Fix.** There is no fallback. A repair restores what it can, and fails with the revisions and tracks that stay lost.
Every new revision checks its base. A run that restored packs never commits, because the command that saved a revision
is also the one that repairs it.

**Cost.** A repair with `--revision-of` of a superseded revision exits with 1 although it restored the packs, and a new
revision takes a second run.

**Test.** `repair::source_that_yields_other_bytes_restores_the_rest_and_names_what_stays_lost`,
`repair::repair_of_an_earlier_cut_keeps_the_latest_until_the_command_is_repeated`, and `studio-repair.test.js`.
