# Subtitle styles were lost

**Found by** an independent model-run test of media handling.

**How it showed:** ASS italics ended at `\r` or `\i`, and a WebVTT region was ignored (4 of 4).

**Cause:** The converter knew a style only as a text prefix, and region blocks were discarded.

**Fix:** It receives the table of styles, and `region.rs` turns a region into `line`, `position` and `size`.

**Cost:** None.

**Test:** `parse::tests::returns_to_the_values_of_an_ass_style`, `parse::tests::positions_a_cue_where_its_region_is`.
