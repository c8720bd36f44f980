# An MKV download started with trimmed sound

**Found by** an independent model-run test of media handling.

**How it showed:** 1.02 s of removed sound preceded the picture, and the chapters were that much early (4 of 4).

**Cause:** A copy kept all hidden packets before the start, and Matroska has no edit list to hide them.

**Fix:** Audio more than 100 ms before the film's start is dropped when packaging (version 3) and when muxing, which
covers older titles. MKV chapters move by the remaining lead.

**Cost:** None.

**Test:** `downloads::starts_matroska_without_trimmed_sound_and_with_chapters_at_their_frames`.
