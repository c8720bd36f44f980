# Saving the same address keeps a lost join from being repeated

**Found by** an independent model-run test of a fix.

**Symptom.** After a restore, the receipt of a second device's purchase opened without that film.

**Cause.** Any higher `version` counts as a separation, and an unchanged address raises it too.

**Fix.** None yet. Untried: record the version of the latest change of the address.

**Test.** `tests/known-bugs/upgrade/repeated-address-blocks-lost-join.py`, which is expected to fail.
