# The player offered no next chapter and forgot the quality

**Found by** an independent model-run test of playback.

**How it showed:** Nothing led from one granted chapter to the next, a reload forgot the quality, and the warning about
a wrong subtitle key was outside the picture.

**Cause:** None of these had been built.

**Fix:** A locked chapter offers the next granted one. The quality is saved with the film's position. Warnings lie over
the picture, so full screen shows them too.

**Test:** The last two tests of `player-resilience`, and `player-recovery: a link with a wrong subtitle key is reported
as wrong`.
