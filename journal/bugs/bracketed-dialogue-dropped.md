# Dialogue in angle brackets was taken for a tag

**Found by** an independent model-run test of media handling.

**How it showed:** `<I don't understand>` and `<Big Ben chimes>` vanished (4 of 4).

**Cause:** Anything after a tag's name counted as its attributes.

**Fix:** `is_tag_suffix` accepts only classes, `name=value` pairs, and an annotation of `v` or `lang`.

**Cost:** None.

**Test:** `markup::tests::converts_or_escapes_markup_that_webvtt_does_not_define`.
