# A wrong subtitle key was reported as an outage

Found by an independent model-run test of the player.

**Symptom.** A link with a wrong character in a subtitle key said that the subtitles "cannot be loaded at the moment".

**Cause.** The page showed one text for every subtitle error.

**Fix.** An invalid link and a denial get their own messages. A wrong character in a subtitle range's header is still
not detected, because links have no checksum.

**Cost.** None.

**Test.** `web/tests/player-recovery.test.js`: "a link with a wrong subtitle key is reported as wrong".
