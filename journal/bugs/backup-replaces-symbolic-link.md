# A backup replaced a symbolic link

**Found by** an independent model-run test of the guards.

**Symptom.** Both backup commands succeeded with a link as `--output`, and its target kept the old backup. A FIFO was replaced too.

**Cause.** They renamed their temporary file to the unresolved path.

**Fix.** They resolve it with the same function as `download`. That refuses a special file, and a link to a missing file, whose volume may
be unmounted.

**Cost.** None.

**Test.** `backups_follow_a_symbolic_link_and_replace_no_special_file`, which fails without the fix.
