# A paused tab overwrote the saved position

Found by an independent model-run test of the player.

**Symptom.** A tab that was paused at 0:21 replaced the 2:32 that another tab had saved.

**Cause.** Each render saved the position.

**Fix.** A page saves only what differs from its own last save.

**Cost.** None.

**Test.** `web/tests/player-recovery.test.js`: "a paused tab keeps the position that another tab saved".
