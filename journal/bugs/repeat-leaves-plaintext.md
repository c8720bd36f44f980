# A repeated upload left the first run's plaintext

**Found by** an independent model-run test of open leads.

**Symptom.** After an interruption behind the commit, the successful repeat left 6.6 MB of packaged film in `TMPDIR`.

**Cause.** The work directory's key included the latest revision's renditions, which the commit had changed.

**Fix.** The key has only the files and the command's own options.

**Cost.** None.

**Test.** `repeated_upload_removes_the_work_of_a_run_that_failed_after_its_commit`.
