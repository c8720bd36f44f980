# An interrupted `storefront-move` could not be repeated

**Found by** an independent model-run test.

**Symptom.** The command refused its own copy, and the storefront refused the remaining file.

**Cause.** The file is renamed after PostgreSQL's commit.

**Fix.** A database with the same key, on which no instance has run, is replaced.

**Cost.** None.

**Test.** `move_keeps_every_row_and_refuses_a_running_or_repeated_source`.
