# `download` wrote a smaller video than the largest granted one

**Found by** an independent model-run test of the command line.

**Symptom.** A link to `video:240p` and a later `video:480p` yielded 240p.

**Cause.** The first video in track order was taken, and a revision appends its new renditions.

**Fix.** `download` and `seek` choose by pixel count.

**Cost.** None.

**Test.** `writes_the_largest_video_although_it_was_added_last`.
