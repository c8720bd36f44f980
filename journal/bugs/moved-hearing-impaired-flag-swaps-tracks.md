# A hearing-impaired flag that moved swapped two tracks

**Found by** an independent model-run test of the media changes.

**Symptom.** One export flagged the dialogue by mistake, and the next flagged the captions. The captions replaced the corrected dialogue. It
was a regression of [the fix that reads the flag](hearing-impaired-stream-replaced.md).

**Cause.** The title that the flag generates decided before equal cues.

**Fix.** Among streams and tracks without a title of their own, cues that only one stream and one track have decide first.
Once the flag has moved, the track that had it no longer matches by that title.

**Cost.** If the flag moves and both streams differ from their tracks, the flag still decides.

**Test.** `equal_cues_outweigh_a_hearing_impaired_flag_that_moved`.
