# Devices that had opened the player first never counted

**Found by** an independent model-run test.

**Symptom.** Two browsers played a rental with a limit of 1, even after a 409.

**Cause.** A player learned that it needed a lease only with a new link, and took the 409 for an outage.

**Fix.** That 409 makes the player ask for a lease. Without one, it asks every 10 minutes whether it needs one.

**Cost.** One read for each player every 10 minutes, for which the limit can be exceeded.

**Test.** The test of devices in `festival.test.js`.
