# Interlaced HEVC was saved at half its height

**Found by** an independent model-run test of media handling.

**How it showed:** 320x240 became 320x120 (3 of 3).

**Cause:** ffmpeg returns each field as a frame.

**Fix:** The upload refuses it and names the filters that convert it. Weaving would break the one-to-one frame indexes
on which spans and their checks rest.

**Cost:** The owner converts such a file first.

**Test:** `failures::refuses_hevc_with_separate_fields`.
