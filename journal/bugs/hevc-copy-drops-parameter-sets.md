# Joined HEVC was copied without its later parameter sets

**Found by** an independent model-run test.

**Symptom.** With ffmpeg 8 or 9, two clips with different encoder settings were saved as "copied", and only the 24 frames of 72 before the join decoded.

**Cause.** For the tag `hvc1`, these versions remove parameter sets from the frames. The check for changed ones read only that output.

**Fix.** The copy is muxed as `hev1`, checked, and then declared as `hvc1` with complete arrays.

**Cost.** Packaging version 6. With ffmpeg 5.1, an intact copy has the bytes of version 5.

**Test.** `joined_hevc_with_other_parameter_sets_is_encoded`, which fails without the fix only on ffmpeg 8 or later, and `a_copy_of_hevc_has_the_chunks_of_version_5`.
