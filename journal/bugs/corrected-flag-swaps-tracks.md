# Adding or omitting one of two accessibility flags swapped two tracks

**Found by** an independent model-run test of recent changes.

**Symptom.** Untitled streams of one language kept their order and changed their content. One export flagged two of them, and
the other only the later one. The tracks swapped names, which the upload printed (3 of 3).

**Cause.** A regression of [the generated titles](hearing-impaired-stream-replaced.md), which were ignored only if a sole
flag came or went.

**Fix.** [One matcher](../track-identity.md) compares flags as fields. Both assignments differ by one flag here, so order decides.

**Test.** `omitting_one_of_two_hearing_impaired_flags_swaps_no_tracks`, and `audio_and_subtitles_are_matched_by_the_same_rules`.
