# A rename lost the viewer's position

Found by an independent model-run test of the player.

**Symptom.** After `edit --name`, the page offered "Start watching" instead of resuming.

**Cause.** The position's key was the film's duration and name.

**Fix.** The key is the duration and the title's ID. A position under the earlier key is still read.

**Cost.** None.

**Test.** `web/tests/player-recovery.test.js`: "the position survives a change of the film's name".
