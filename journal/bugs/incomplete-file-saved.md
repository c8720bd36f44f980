# Incomplete files were saved as shorter films

**Found by** an independent model-run test of media handling.

**How it showed:** Cut ASF and Ogg files, and MKV, WebM and FLV files that end in zeros, were saved with 7 of 12 s (5 of
5 formats).

**Cause:** Only the video stream's declared duration was compared, which these formats lack or which ffprobe derives
from what remains.

**Fix:** `truncation.rs` compares the longest stream with the file's duration, and checks ASF's object lengths and Ogg's
last page. A damaged stream whose last seconds do not decode is refused too, which covers a preallocated MP4.

**Cost:** An Ogg video without an end-of-stream flag is refused.

**Test:** `failures::refuses_files_that_are_cut_or_end_in_zeros`.

A Matroska file that has all its bytes and no demuxer error is accepted even if it declares more, because a held last
frame may have no stored duration.
