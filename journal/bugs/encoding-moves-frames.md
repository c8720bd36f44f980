# Encoding moved frames by up to half a frame

**Found by** an independent model-run test of media handling.

**How it showed:** Flashes at 2.520 s were at 2.500 s (4 of 4).

**Cause:** A rate counted as constant if each time merely rounded to the next tick.

**Fix:** From packaging version 3, each time must be within 2 ms of its tick, or 10 ms for soft telecine. Other video
gets 600 ticks per second.

**Cost:** Video with jitter is encoded with a variable frame rate.

**Test:** `timing::keeps_the_times_of_frames_that_start_between_two_ticks`.
