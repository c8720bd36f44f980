# A cold seek in Firefox showed an earlier frame

Found by an independent model-run test of the player.

**Symptom.** 9 of 50 paused seeks at 30 Mbit/s showed a frame 1 to 4 before the target.

**Cause.** Any prefix in decode order was appended. A P-frame then covered the target before the B-frames in front of it
had arrived.

**Fix.** Unless the preroll is rewritten, an append ends only where no earlier frame is missing.

**Cost.** A frame is appended up to one group of B-frames later; not measured.

**Test.** `web/tests/exact-seek.test.js`.
