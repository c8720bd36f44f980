# A paused instance returns to a former primary

**Found by** an independent model-run test of a fix.

**Symptom.** It was paused while host A died, B was promoted and sold, and A booted. It reconnected to A although it reached both.

**Cause.** An instance that has connected once takes the first host that answers. The comparison after a failed connection went with the periodic one.

**Fix.** None yet. Untried: compare the hosts again after all connections have failed.

**Test.** `tests/known-bugs/upgrade/paused-instance-keeps-former-primary.py`, which is expected to fail.
