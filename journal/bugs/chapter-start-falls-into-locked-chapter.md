# A chapter's start fell into the locked chapter before it

Found by an independent model-run test of the player.

**Symptom.** A link to a chapter at 32.160 s never started after a change of track, and "Try again" said that the
previous chapter is locked.

**Cause.** Chromium reports that time as 32.159999, and the stream restarted there. The saved position was floored into
the locked chapter too.

**Fix.** A stream's time is at least its first chapter's start, and a saved position at least its chapter's start.

**Cost.** None.

**Test.** `web/tests/player-recovery.test.js`: "a chapter whose start the browser truncates plays after a change of
track" and "a position at the start of a chapter is resumed".
