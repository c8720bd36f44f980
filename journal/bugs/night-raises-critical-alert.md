# A night with few tabs raised a critical alert

**Found by** an independent model-run test of guards and monitoring.

**Symptom.** Two remaining tabs fired `BlindcastRepairBacklog`, and tabs without space for one replica fired
`BlindcastCapacityLow`.

**Cause.** The backlog rule did not require three tabs. The capacity alert is true, because uploads are refused; it is
unchanged, and the manual now states its condition.

**Fix.** `BlindcastRepairBacklog` no longer fires with fewer than three tabs.

**Cost.** No backlog is reported while fewer than three tabs are online.

**Test.** `two tabs with ample space are no repair backlog` in `alerts.test.yml`, which fails without the fix.
