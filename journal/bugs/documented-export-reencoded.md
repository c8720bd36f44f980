# The manual's export command gave films that were re-encoded

**Found by** an independent model-run test of media handling.

**How it showed:** A master at 12 frames/s, or with 5.1(side) audio (2 of 2).

**Cause:** 48 frames can exceed 3.5 s, and the AAC encoder kept any layout.

**Fix:** The command has a keyframe every 24 frames and converts the layout. `-force_key_frames` cannot combine chapters
with an interval in seconds.

**Cost:** More keyframes in such exports.

**Test:** `streams::copies_what_the_manual_says_to_export`.
