# Short chapters moved the next one

**Found by** an independent model-run test of media handling.

**How it showed:** Three markers 0.5 s apart left one of them, and moved the next chapter by 0.5 s (4 of 4).

**Cause:** A short chapter's start took the next one's title.

**Fix:** A short chapter is dropped, and the next keeps its own start. Marks within 0.25 s still count as one, which
keeps the chunks of such titles reproducible.

**Cost:** None.

**Test:** `plan::tests::drops_short_chapters_without_moving_the_next_one`.
