# The download pipeline

## Problem

A download should use 75% of a 100 Mbit/s link, reach 300 MB/s on an unshaped one, and stay under 256 MiB. All runs here were on
loopback or a veth pair, with 3 routers and 12 tabs, on a 32-core machine whose load average from other work was 50 to 110.

## The worst gap was in ffmpeg

Timing every command on a 1.2 GB film gave 3.7 s for a raw download and 40 s for the same bytes as MP4, with only 10 CPU-seconds
used. The first guess was pipe wake-ups on a busy machine. The cause was the second input, the chapter file: with several inputs,
ffmpeg 5 reads each on a thread through a queue of 8 packets, and sleeps 10 ms whenever the queue of a pipe is empty.

| ffmpeg alone, 30 min of 0.8 Mbit/s from a pipe, plus a metadata input | Time |
| --- | --- |
| Default | 69.3 s |
| `-thread_queue_size 0` | 1.0 s |

The MP4 download went from 29 MB/s to 307 MB/s (2.3 GB in 7.4 s).

## Window

The first version kept 16 reads of 6 MiB in flight over 4 sessions, and peaked at 259 MiB. With 12 reads of 4 MiB it peaked at 175 MiB.
But a fixed window cannot serve both kinds of link. 150 MB through a 100 Mbit/s token bucket, and 1.5 GB unshaped:

| Reads, sessions | Shaped, Mbit/s | Bytes received over bytes needed | Unshaped, MB/s |
| --- | --- | --- | --- |
| 12, 4 | 66.5 | 1.15 | 184-248 |
| 12, 1 | 68.1 | 1.17 | 109 |
| 4, 1 | 77.0 | 1.03 | |
| 2, 1 | 79.9 | 1.02 | |
| 2 + reads completed in the last 250 ms | 72.3 | 1.08 | 180-192 |
| **2 + a quarter of the reads completed in the last second** | 81.5-83.3 | 1.01 | See [the figures](first-release-figures.md#commands) |

We expected more reads in flight to be harmless. On a full downlink each read sees its holders as slow and requests its blocks again
elsewhere, and the duplicates take the bandwidth. The first adaptive rule failed because reads complete in bursts, which looked like a
fast link; the same average over a longer interval does not.

One session's data channels run on one core, so extra sessions double the unshaped rate. They open only as the window grows, one for every
three reads, so a slow link pays for no extra handshakes.
