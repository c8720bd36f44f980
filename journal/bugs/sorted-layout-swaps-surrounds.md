# Standard 6.1 and 7.1 masters had their surrounds on wrong speakers

**Found by** an independent model-run test.

**Symptom.** With the layout tags 125 and 126, the right surround played from the left, or the surrounds in front.

**Cause.** Sorted labels were left to ffmpeg, which reads these surrounds as side speakers and so expects them after the rear center and the inner front pair.

**Fix.** Such layouts are routed too.

**Cost.** None.

**Test.** `routes_each_channel_of_a_quicktime_master_to_its_declared_speaker`.
