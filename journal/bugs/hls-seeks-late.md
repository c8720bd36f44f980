# Players on ffmpeg 5.1 sought late over HLS

**Found by** a model-run audit of the journal.

**How it showed:** At the `url` of `play`, a seek in H.264 landed up to 2 s late, and one in VP9 or AV1 yielded no frame.

**Cause:** We had blamed the demuxer for both, until a test without audio sought exactly. ffmpeg counts segment starts
from the first decode time of the first playlist, which was the audio's. A keyframe of reordered video is decoded 80 ms
before that start, so the demuxer skipped it and waited for the next one.

**Fix:** The master playlist lists the video first. The first video segment is declared 1 ms shorter, so that no rounded
start follows its keyframe. With audio, seeks to 3, 5.5 and 9 s gave 4, 6 and 10 s before, and 3, 5.48 and 9 s after.

A rendition with B-frames of a film without them still sought to 4, 6 and 10 s. In MPEG-TS, all video tracks therefore
get the longest reordering delay. Shortening that rendition's first segment did not help, because ffmpeg applies the
first playlist's segment start to all of them.

VP9 and AV1 do not fit in MPEG-TS, and before ffmpeg 8 that demuxer cannot seek in fragmented MP4. Printing DASH as `url`
would break programs that read it as HLS. For such a title, `play` therefore gives only mpv and older libavformat
versions, by their `User-Agent`, the DASH manifest in place of the master playlist. A redirect
[broke chapter links](dash-redirect-breaks-chapter-links.md).

**Cost:** An ffmpeg that was built without its DASH demuxer must send another `User-Agent` to play VP9 or AV1 there.

**Not measured:** ffmpeg 6 to 8.

**Test:** `viewing::seeks_between_keyframes_through_the_hls_url`, `viewing::seeks_in_vp9_through_the_hls_url`,
`viewing::seeks_in_a_reordered_rendition_of_baseline_video_through_the_hls_url`.
