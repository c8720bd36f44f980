# Subtitles with a NUL were saved, and then refused

**Found by** the `subtitles` fuzz target.

**How it showed:** A file with a colon, an override and a NUL converted, but every download of the track failed with "it
is UTF-32".

**Cause:** Removing the override put the NUL after the colon, which is how the parser recognizes wide encodings. It
applied that check to stored segments too.

**Fix:** Only source files are checked, since a segment is always UTF-8. Segment bytes do not change, and tracks that
were saved this way can be read.

**Cost:** None.

**Test:** `subtitles::tests::reads_a_segment_whose_conversion_put_a_nul_after_a_colon`,
`downloads::exports_a_stored_cue_with_a_nul_after_a_colon`.
