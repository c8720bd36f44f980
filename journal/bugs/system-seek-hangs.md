# A seek from the system's media controls hung the player

Found by an independent model-run test of the player.

**Symptom.** A backward seek through MPRIS ended in "Nothing playable has arrived for 10 seconds".

**Cause.** Only the page's own seeks restarted the stream.

**Fix.** A `seeking` event to an unbuffered time that the stream did not set restarts it there.

**Cost.** None.

**Test.** `web/tests/player-recovery.test.js`: "a seek of the element itself to an unbuffered time plays".
