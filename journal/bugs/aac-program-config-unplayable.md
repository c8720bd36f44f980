# AAC with a program config element was copied

**Found by** an independent model-run test of Studio.

**How it showed:** 5.1(side) AAC was "copied without loss", and Chromium could not play the film (5 of 5).

**Cause:** Studio checked only the channel count, and the command line only the layout's name.

**Fix:** Both read the channel configuration from the track's header, and encode the stream if it is 0.

**Cost:** Such audio is encoded.

**Test:** `audio::encodes_aac_that_has_a_program_configuration`, `studio-ingest: program config.mp4`.
