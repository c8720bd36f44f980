# An upload that repaired a title ignored `--name`

**Found by** an independent model-run test of the clients.

**Symptom.** With lost packs, `upload FILE --revision-of TITLE_ID --name NAME` reported "Saved" and kept the old name.

**Cause.** The source fingerprint omits the name, so the repaired latest revision counted as the result.

**Fix.** If the result lacks the requested name, the command saves a revision on top of it.

**Cost.** None.

**Test.** In `crates/apps/cli/tests/revisions.rs`, `revision_that_repairs_a_title_also_renames_it`.
