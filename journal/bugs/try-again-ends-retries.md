# "Try again" ended all retries

Found by an independent model-run test of the player.

**Symptom.** After a press or a reload during an outage, the page kept its error although the routers were back.

**Cause.** Only a stream's reads were repeated, and a failed opening of the link was not.

**Fix.** A failed refresh is repeated after 2 to 20 s, unless the link is invalid, or is a fixed link that has expired
or was revoked.

**Cost.** A page with an error sends a request every 10 to 20 s.

**Test.** `web/tests/player-recovery.test.js`: "a failed start is retried until the routers answer".
