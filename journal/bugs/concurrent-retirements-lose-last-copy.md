# Two `archives retire` commands retired the only two copies

**Found by** a model-run review, and confirmed by a test on real processes.

**Symptom.** Two archives had a title that no tab had. Two concurrent commands retired both without `--force`.

**Cause.** Each command counted the sole copies before the other's commit. A router also counted a retired archive's
copies until that node had left its directory.

**Fix.** The catalog rejects a retirement if a withdrawal, such as another retirement, was committed since the command
began its check. The command then checks again. The count passes a read barrier, and ignores archives that are not
enrolled.

**Cost.** Two more round trips per retirement, and another check after each concurrent withdrawal.

**Test.** `retirement::concurrent_retirements_keep_one_of_the_only_two_copies`.
