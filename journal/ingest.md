# Deciding what to copy, and normalizing the rest

## Problem

Owners' files were saved with wrong colors, lost frames, drifting or silent audio, or did not play at all. The faults had one cause: we decided from
stream headers, which describe the first frames, and then trusted ffmpeg's output. All timings below are single runs of a debug build on a busy machine.

## Decode first

| Option | Verdict |
| --- | --- |
| One more header rule per fault | Cannot see changes in mid-stream, gaps or damage |
| Encode everything | Loses quality on good exports, and still needs to know where the format changes |
| **Decode everything once with ffprobe** | Chosen. It proves a copy safe, and tells the encoder every frame's time and format |

The cost falls on copied films: 6 minutes of 720p at 4 Mbit/s now upload in 9.4 s and 53 CPU seconds, nearly all of it presumably decoding. Skipping
non-reference frames would be cheaper, but would not prove them.

## Frames

The old encoder chose one rate from the median interval, which dropped frames of variable-rate and soft-telecined sources. Now Rust lists the output
frames, ffmpeg gets that list as expressions, and the result is compared with the list.

The first version matched frames by timestamp. A VOB written by ffmpeg itself repeats timestamps, and lost 2 of 110 frames. Frames are now counted from
one anchor frame per span. If a seek misses the anchor the span is empty, which the check sees, and it is decoded again from the start of the file.

ffmpeg rebuilds its filter graph when the input format changes, and stateful filters then start again. For video, spans end at each change. For audio,
a first process with stateless filters feeds a second one with a constant format.

## Concatenated recordings

Wrong guess: a remux without `-copyts` would remove the jumps. ffmpeg keeps one offset per file, and two 3 s MPEG-TS parts became 8.99 s. We now compute
each recording's offset from the packet scan and apply it per stream with `setts`. Its `TB` variable was 1/25 for packets timed at 90 kHz, so offsets are in ticks.

## Segment duration and renditions

The 10.5 s limit assumed that only bytes matter to a seek. In Chromium, 250-frame GOPs took 1,308 ms against 593 ms for 2 s segments. Interpolating
linearly, 3.7 s costs 1.25 times the latter, so the limit is 3.5 s. That figure is an estimate, not a measurement.

One process per span encodes all sizes, so the source is decoded once and every unit of progress costs about the same. The old bar gave a copy
the weight of an encoding. A 4-minute film killed at 40% resumed at 36%; it then showed 10, 6 and 3 s left when 5.8, 4.1 and 2.9 s remained.

## Audio tracks

Each process probes and demuxes all streams, so one process per track was quadratic. Copies now share one process, and encodings at most four pipelines.
CPU seconds to upload a 4 s film:

| Tracks | 25 | 50 | 100 |
| --- | --- | --- | --- |
| Copied | 1.1 | 1.8 | 2.6 |
| Encoded | 3.4 | 5.2 | 7.1 |

## Subtitle encodings

Detection with a language hint silently garbled Big5, Serbian in Windows-1250, and UTF-8 with one bad byte. Without the hint it misread short Western text.
Each hint fixes one language and breaks another, so text is now UTF-8, or what its byte order mark or its owner says. Owners of Windows-1252 files need
one more option, which the error spells out.

## Downloads

ffmpeg cannot continue a half-written MP4. `download` therefore journals the chunks and replays them into a new export, which takes twice the film's
size on disk. For a raw file the journal is renamed to the output, and costs nothing.
