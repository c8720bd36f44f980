# A paused storefront compensated nothing

**Found by** an independent model-run test of the storefront.

**Symptom.** After SIGSTOP for 45 s, no rental was extended or refunded.

**Cause.** The heartbeat's age was examined only after a start or a router outage, and the next heartbeat overwrote it.
A missing database file had the same effect.

**Fix.** A gap of 10 s in monotonic time between two runs that reach the database stops the heartbeats until a check has
compensated it.

**Cost.** A suspension that also stops the monotonic clock looks like a step of the wall clock, and is not compensated.

**Test.** `extends_a_rental_by_a_pause_of_its_process`.
