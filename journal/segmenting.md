# Segmenting and encoding

## Problem

A seek must fetch a bounded number of bytes, a chapter key must open exactly one chapter, and two devices must produce the same
chunks from one file. Sources have arbitrary keyframes, codecs and timestamps.

[Ingest](ingest.md) later replaced the 10.5 s limit, the constant frame rate, the IDR pass and the detection of subtitle encodings.

## Who cuts

- **ffmpeg's HLS or DASH muxer.** It cuts by duration only. It knows neither chapters nor a byte limit, and cuts audio at its own times.
  Rejected without a measurement.
- **Our own boxes (chosen).** ffmpeg writes one fragmented track to a pipe. We keep the samples in an unlinked file and write
  `moof` boxes on demand. It costs about 400 lines of MP4 code, and gives one timeline for all tracks: the metadata needs 2 bytes per
  segment, and "the audio that covers this segment" is the same index. The same code writes `seek`'s output without starting ffmpeg.

A first pass with `ffprobe -show_entries packet` decides between copying and encoding before any work is wasted. It also finds
truncation, which ffmpeg logs but does not fail on.

The limit of 10.5 s per copied segment is deliberate. x264's default is 250 frames between keyframes, and re-encoding every such
film would cost quality for nothing: the seek deadline depends on bytes, which have their own limit of 3 MiB.

## Deterministic encoding

The byte limit needs x264's rate limit (VBV), and that is not deterministic with threads. A 20 s noisy clip, `-crf 20 -maxrate 1M`, three runs:

| Threads | Distinct outputs |
| --- | --- |
| 4 | 3 |
| 1 | 1 |

| Option | Verdict |
| --- | --- |
| Threads, and accept different chunks | A resumed upload starts over, and a re-upload cannot heal a title |
| CRF without VBV, falling back to VBV when a segment is too large | Any feature film falls back, after wasted work |
| One thread | Deterministic, on one core |
| **Independent single-threaded spans of 10 segments** | Deterministic whatever the core count |

Spans need exact seams. Each one seeks to an earlier keyframe with `-noaccurate_seek -copyts`, and lets the `fps` filter choose frames
on the film's grid. An accurate seek would drop a frame whose millisecond timestamp rounds below the cut. A test encodes the frame index in the
brightness and checks all 1,079 frames across two seams. The cost is decoding up to two keyframe intervals twice per span.

## A wrong guess: edit lists for B-frames

The first version kept composition offsets positive and hid the decoder delay with an edit list, because ffmpeg and Chromium both
honour that. hls.js does not. It placed segment 1 at 2.08 s while Chromium showed it at 2.00 s, so a seek to a boundary loaded the
previous segment, or hung. Video now has negative composition offsets and no edit list. The muxer converts back for ffmpeg, using the
shift in a `cslg` box; the first segment alone does not reveal the largest offset of the track.

## Subtitle encodings

Detection from content alone (chardetng) passed on sentences, but misread 2 of 18 short Windows-1252 cues without any error:
"naïve" became "naīve" and "£5" became "Ł5". The track's language, passed as the detector's domain hint, fixes both, and still allows Polish
and Russian files. Assuming Windows-1252 would have silently misread those.

SRT and WebVTT have our own parser, so that an invalid time is an error with a line number. ASS goes through ffmpeg.

## Sources that failed in use

We tried 44 generated files that imitate what owners have (DVD, DV, MXF, AVCHD, screen recordings, cut broadcasts), and played and seeked 29 of
them in Chromium. Two were accepted but wrong, and the tests, which decode with the `ffmpeg` command, had shown neither.

| Source | Fault | Change |
| --- | --- | --- |
| H.264 with open GOPs | We cut at recovery points that had no leading frames. Chromium stopped with a decode error after a seek to one | Copies are cut only at IDR frames, which a second ffmpeg process lists during the scan |
| Two VOB files joined with `cat` | The timestamps restart, so the title silently held only the first file | Refused, with the command that remuxes it |

The packaging version stays 1. It is under every Merkle root, so raising it would stop all saved titles from being healed by an upload, and
the segments change only for films that were cut at a recovery point.
