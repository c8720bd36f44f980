# A repair that restored nothing made an earlier export the latest

**Found by** an independent model-run test of the clients.

**Symptom.** A superseded export had lost the subtitles that it inherited. Repeating its command exited with 0 and made
it the latest revision, while its link stayed dead.

**Cause.** The command that repairs a revision also rolls back to it, and only a run that restored a pack counted as a
repair.

**Fix.** A superseded export with a lost track and an intact picture is reported as an incomplete repair. With a lost
picture that the file cannot reproduce, `--revision-of` remains the documented way forward.

**Cost.** Rolling back to such an export needs `--rotate-keys` or another track option.

**Limit.** If the revision is intact, the command cannot be told from a rollback, and is one. An option for rollbacks
would break the documented use of `--revision-of`.

**Test.** `repair_that_restores_nothing_does_not_make_a_superseded_export_the_latest`.
