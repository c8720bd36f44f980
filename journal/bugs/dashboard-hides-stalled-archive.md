# The dashboard hid an archive that stored no commands

**Found by** an independent model-run test of guards and monitoring.

**Symptom.** With the only archive's disk full and a revocation pending, the page said "Healthy".

**Cause.** The page ignored `stored_index`.

**Fix.** The dashboard warns while an online archive node is behind the leader's applied index.

**Cost.** The warning can also show briefly while a healthy archive stores a command.

**Test.** `the dashboard reports only what its router can know`, with a simulated overview. Only an earlier wording of
the assertion was run without the fix, and failed.
