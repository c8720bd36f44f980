# Complete Ogg and AVI files were refused as truncated

**Found by** a model-run review of the truncation check.

**How it showed:** An Ogg film followed by 300 kB of zeros lacked "the end of its container". An AVI file of 7 s that
was written to a pipe "declares 7869.7 s".

**Cause:** The last Ogg page was sought only in the last 128 KiB. A muxer that cannot seek leaves placeholders in the
AVI header, from which ffprobe derives a duration.

**Fix:** The search skips trailing zeros. An AVI file whose length is the placeholder declares no duration.

**Cost:** Such an AVI file is known to be cut only if it ends within a packet, or
[in zeros](zero-fill-shortens-film.md).

**Test:** `failures::accepts_an_ogg_file_that_ends_in_zeros_unless_it_is_cut`,
`failures::accepts_an_avi_file_that_was_written_to_a_pipe_unless_it_is_cut`.
