# One command under a fast clock voided a later `--without-archive`

**Found by** an independent model-run test.

**Symptom.** The skipped archive stopped all routers when it returned, and the saved summary silently stayed as it was.

**Cause.** A head's time never decreases, and exclusions and the summary compared it across diverged logs.

**Fix.** A restore excludes its skipped archives by history, and continues after the saved summary's head. One router's
clock [no longer reaches the log](../log-time.md). A command says so if it cannot save a changed list of archives.

**Cost.** Catalog schema version 6.

**Test.** `archive_that_a_restore_gave_up_conflicts_only_in_a_later_history` and
`restore_follows_the_saved_summary_whatever_the_clocks_read`.
