# The segment format of `play`

## Problem

Segments are stored as CMAF, and HLS can carry them unchanged. But ffmpeg 5.1, which Debian 12 ships and on which its ffplay and
mpv are built, cannot seek in such a stream. We found this before writing the server, with a 60 s H.264 film that ffmpeg's own HLS muxer had packaged.

## Options

`ffmpeg -ss T -i PLAYLIST -frames:v 1`:

| Format | Seeks that gave a frame | Notes |
| --- | --- | --- |
| CMAF, separate audio | 0 of 5 | "missing picture in access unit", "partial file" |
| CMAF, audio in the same segments | 0 of 2 | Empty output |
| MPEG-TS | 5 of 5 | Lands on the next keyframe, not on the exact frame |

A third design, one virtual MP4 served by byte ranges, would seek exactly in every codec. It needs every segment's length in advance, which a
viewer learns only per read, and it is not HLS. We did not build it.

## Result

`play` converts each H.264, AAC or Opus segment to MPEG-TS with one ffmpeg process. That is five lines of options instead of a
transport stream muxer, and it is off the seek path that matters, the browser's. `--cmaf` skips the conversion for players that do not need it. VP9 and AV1 do not
fit in MPEG-TS, so they are always served as CMAF, and ffmpeg 5.1 plays but cannot seek them.
