# The downmix dropped channels

**Found by** an independent model-run test of media handling.

**How it showed:** The third of three unlabeled channels had a peak of 0 in the result (4 of 4). Height channels were
dropped too.

**Cause:** ffmpeg takes three unlabeled channels for 2.1, and its downmix has no term for the LFE or height channels.

**Fix:** Three unlabeled channels are 3.0, height channels are mixed into the speakers below them, and the note names
each assumed layout and downmix. ffmpeg 5.1's `pan` cannot name LFE2, so 22.2 keeps only its first LFE channel.

**Cost:** None.

**Test:** `audio::keeps_the_channels_that_the_default_downmix_drops`.
