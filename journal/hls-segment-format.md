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
fit in MPEG-TS, so they are always served as CMAF, and ffmpeg 5.1 plays but cannot seek them over HLS. It is now
[served DASH](bugs/hls-seeks-late.md).

## Real players, and DASH

We had tested only the `ffmpeg` command. We then scripted mpv 0.35 and VLC 3.0.24 with null outputs, and three seeks each in 60 s films at
360p. mpv's cache was limited, so that every seek reached the server. The machine was saturated, so the times are rough.

| Served as | mpv | VLC |
| --- | --- | --- |
| HLS, H.264 in MPEG-TS | Up to 2 s past the target, after 0.8 to 1.9 s; no subtitles | Seeks |
| HLS, VP9 or AV1 in CMAF | The first seek ends playback | Seeks |
| HLS, chapters 1 and 3 with `EXT-X-DISCONTINUITY` | A seek to 28 s shows position 46 s, and the duration changes while it plays | Wrong positions |
| DASH with a WebVTT adaptation set | Exact, but shows each cue once more after every seek back | Crashes with a `BaseURL`, and does not play with a `SegmentTemplate` |
| **DASH, with subtitles as separate files** | Exact in every codec, after 0.03 to 0.12 s | Seeks |

ffmpeg's DASH demuxer reopens the MP4 demuxer at each seek, which its HLS demuxer does not. `play` now serves both, and its
printed URL is still HLS. Two more changes came from these runs:

- Segments are shifted so that the granted chapters form one timeline. That needs no discontinuity, and `download` no longer
  freezes for the length of a locked chapter.
- ffmpeg 5 delays video that has negative composition offsets, by 80 ms here, and its DASH demuxer then dropped the last 3 frames.
  DASH segments are rewritten with an edit list instead.

## Work per segment

`play` listed all segments of a track and decrypted its initialization segment for each request, and both `play` and `download`
parsed that segment for each chunk. They now do so once per track. We expected a gain on long films, and the difference is within the noise.
The table has the median and range of five alternating runs: 160x90 video, 4 tabs on loopback, a load average of 130 to 510, and 1,000
random segment requests to `play --cmaf` per run. All outputs were identical.

| Film | Measure | Before | After |
| --- | --- | --- | --- |
| 1 minute, 30 segments | `play`, CPU ms per request | 0.87 (0.69-1.44) | 1.03 (0.80-1.27) |
| | `download`, s | 0.16 (0.14-0.24) | 0.16 (0.15-0.19) |
| 4 hours, 7,200 segments | `play`, CPU ms per request | 1.13 (0.88-1.25) | 1.17 (0.91-1.58) |
| | `download`, s | 2.61 (1.95-2.66) | 2.70 (2.16-2.92) |

An earlier series had the opposite sign for `play`: 1.08 and 1.00 ms on the short film, 1.31 and 1.05 ms on the long one.
