# A static scene was taken for a join

**Found by** an independent model-run test of media handling.

**How it showed:** A 30 s recording became 41.5 s, with its picture 11 s late (4 of 4).

**Cause:** Runs were split by decode time, but the test for a pause used presentation times, which jump earlier.

**Fix:** The test uses decode times.

**Cost:** None.

**Test:** `timing::takes_a_static_scene_under_continuous_audio_for_no_join`.
