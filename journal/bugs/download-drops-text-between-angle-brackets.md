# A download dropped text between angle brackets

**Found by** an independent model-run test of the clients.

**How it showed:** `a < b and c > d` became a bold `a  d` in an MP4 file.

**Cause:** ffmpeg's SubRip decoder skips spaces after `<`, and takes the rest for a `b` tag. We separated only a `<`
that a letter followed directly. Text such as `{y:i}`, and markup whose halves were joined when a WebVTT tag between
them was left out, was lost the same way.

**Fix:** Every `<` is separated from what follows: in MP4 by an empty override, which ffmpeg removes, and in Matroska by
a word joiner. The other sequences are recognized in the output, after tags have been left out.

**Cost:** In Matroska, an invisible character follows every `<`. In MP4 none does any more.

**Test:** `downloads::keeps_text_that_resembles_subrip_markup`.
