# undelete-repeat-names-false-cause

**Found by** an independent model-run test of this release's changes.

**Symptom.** Beside an offline archive, `undelete` said to run it again. The repeat said that the title could not be restored,
although it was live.

**Cause.** The command looked only among deleted titles, and the first run had already committed the undeletion.

**Fix.** The device records the roots of an undeletion until it is confirmed. A repeat that finds the restored root as the latest
revision only confirms it. For any other live title that has no listed deletion, the error says that it is not deleted.

**Cost.** One more request, and an optional field in `client.toml.state`.

**Test.** `repeated_undelete_confirms_the_title_of_a_run_that_failed_after_its_commit` in `crates/apps/cli/tests/editing.rs`.
