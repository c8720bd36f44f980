# Seeking from the command line

## Problem

`seek` and `play` had been timed only on loopback. `web/benchmarks/commands.js` puts the viewer and 9 tabs behind emulated home links.
A seek through `play`'s HLS took up to twice as long as one through its DASH: each of the two segments started ffmpeg after it had arrived,
and the audio was read only after the video.

## Results

Medians of 5 cold seeks to a whole segment of 1 MB with its audio, in ms, on links of 200, 50 and 20 Mbit/s. The programs were unoptimized and the
machine was busy. The rows were not alternated, and the transfer code also changed between them.

| Variant | `seek`, whole process | `play`, HLS | `play`, DASH |
| --- | --- | --- | --- |
| Before | 398, 601, 972 | 528, 684, 998 | 277, 391, 798 |
| The whole segment is urgent, and `play` reads the audio with the video | 396, 695, 996 | 348, 453, 792 | 200, 319, 650 |
| ffmpeg also starts during the read | 430, 629, 995 | 281, 396, 741 | 196, 306, 583 |

`seek` gained nothing. Opening the title takes 95, 141 and 187 ms of its time. We suspect that the slow start of its new connections
explains why the rest exceeds a DASH seek, and have not traced that.
