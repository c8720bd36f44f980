# `download` wrote the rendition of a copy with wide pixels

**Found by** an independent model-run test.

**Symptom.** The file had the SDR rendition, and no selector named the main track alone.

**Cause.** Tracks were ranked by stored pixels, of which such a copy has fewer than its rendition.

**Fix.** The main track ranks above all renditions.

**Cost.** None.

**Test.** `download_prefers_a_copy_with_wide_pixels_to_its_rendition`.
