# A subtitle line stayed after a locked chapter

Found by an independent model-run test of the player.

**Symptom.** In Chromium, the line that was displayed when a locked chapter was opened stayed below all later ones.

**Cause.** The element was emptied while a cue was displayed, and Chromium kept the cue's box.

**Fix.** A stream disables all text tracks before it empties the element. They are shown again once the next stream has
metadata.

**Cost.** None.

**Test.** `web/tests/player-recovery.test.js`: "no subtitle stays displayed after a visit to a locked chapter".
