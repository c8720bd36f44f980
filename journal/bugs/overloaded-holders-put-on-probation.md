# Queued fills put honest, slowed holders on probation

**Found** in simulation, as the remainder of [an earlier bug](slowed-holders-fail-playback.md), whose file has the trace and an attempt.

**Symptom.** Sustained seeks to an announced title put all three slowed holders on probation in 14 of 15 cases. No read failed.

**Cause.** An audit waits behind the router's earlier fills, so a queue of over 3 s exceeds its timeout.

**Fix.** Each slice that the tab sends to its gateway renews the timeout of the audit that decides on probation, for up to 20 s. A dishonest tab can postpone its probation by that
long. Sending the audit as a control message failed, because a read of that priority is invalid.

**Test.** `hot_seeks_do_not_put_slowed_holders_on_probation` (simulated), which failed before.
