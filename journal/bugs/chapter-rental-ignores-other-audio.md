# A chapter's rental ignored other audio tracks

**Found by** an independent model-run test of the storefront.

**Symptom.** The chapters shared a still picture, and an export swapped their sound in the second audio track. The
rental of chapter 1 moved, and its viewer heard chapter 3.

**Cause.** An upload compared only the tracks named `video` and `audio`.

**Fix.** It compares every audio track that both the file and the saved revision have.

**Cost.** A revision reads its unchanged audio tracks once more, and a chapter's rental stays on its version after an
export that changes any of them in that chapter.

**Test.** `chapter_rental_stays_if_a_second_audio_track_changes`.
