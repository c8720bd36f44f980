# Studio put the center of a four-channel mix on the left

**Found by** an independent model-run test of the clients.

**How it showed:** The dialogue of 4.0 and 3.1 audio was only in the left channel (2 of 2).

**Cause:** The library's downmix takes four channels for quadraphonic ones, and a browser does not report the layout.

**Fix:** Studio refuses four channels, as it does three and five, except in a repair with packaging version 1 or 2. Six
channels are still taken for 5.1, which the note now says.

**Cost:** Quadraphonic sound needs another export or the command line.

**Test:** In `studio-ingest.test.js`, the refusal of "center channel.mp4".
