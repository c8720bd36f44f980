# Playback that routers relay: attempts that changed nothing

All figures are simulated, one run each. None of these changes was adopted.

## Problem

Viewers without UDP stall while the routers' uplinks are full: for 13 to 15% of their playback in `premiere-30k.toml` with the full catalog at 31b6f433, and for up to 8% in some seeds of `internet.toml`.

In `premiere-30k.toml`, 900 such viewers need 690 MB/s of the 1,010 that nine routers can send, and 140 MB/s more for their first segments during the burst. Cold seeks take about 80 before their second hop.
So little is left for control messages, for pushes to the crowd, or for a buffer.

I counted the blocks that peers received from routers. This is seed 1 of a shortened `internet.toml` from 10 to 25 s after the burst began. Three routers can send 216 Mbit/s for most of that time.

| Mbit/s | | Could peers have sent it? |
| --- | --- | --- |
| Premiere viewers without UDP, who need 103 | 81 to 98, of which 3 to 10 twice | No |
| Cold viewers without UDP | 15 to 20 | No |
| Pushes to other cold viewers | 65 to 80 | Yes, later |
| Fills of the lanes | 9 to 14 | No. It is one copy, at up to twice the bitrate while buffers grow |
| Hedges of premiere viewers with lanes, symmetric NATs included | Under 1 | Yes |

I had expected fills, hedges and symmetric NATs to matter. They do not: **the only large part that could move is the cold seeks' pushes**, which decide the cold p99.

Most stalls come after the burst. A relayed viewer has one read outstanding, so its playback never builds a long queue. Viewers had 1 to 1.5 s of buffer while their routers reported a backlog of 100 to 300 ms,
at which a push is still cheap.

## Options

"Slice" is `premiere-30k.toml` with four routers of 145 Mbit/s and 500 viewers, 9% of them without UDP. Cells are the stalls of connected and new viewers without UDP, in percent.

| Variant | `internet.toml`, seed 1 | Slice, seed 1 | Slice, seed 2 |
| --- | --- | --- | --- |
| **Unchanged** | 7.9, 5.7 | 3.2, 2.5 | 6.2, 6.6 |
| A segment plays while it arrives, and each quarter is due 0.7 s before it plays | 4.3, 4.7 | 8.7, 6.6 | 13.1, 10.4 |
| And routers with under 60% of the gateway's backlog are offered | 6.6, 5.2 | 10.6, 8.5 | 12.1, 12.1 |
| No buffer grows beyond 8 s while its router is busy, which should halve the fills | 7.7, 4.2 | 1.4, 1.7 | 7.8, 6.6 |

I expected the true deadlines to even out the buffers, and the earlier start to add 2 s to each. The buffers at one router did even out, at about 1 s. But the supply was still below the bitrate, so they only emptied later.
In the slice it was worse, probably because rebuffering no longer ran as seeks, which had taken uplink from pushes.

## What stands in the way

The stalls are a shortage, and no order of reads removes it. A price that follows the relayed viewers' buffers instead of the backlog would move the shortage to cold seeks. An [earlier measurement](overload-feedback.md#viewers-without-udp)
gave 3 points fewer stalls for 500 ms more of cold p99, and that p99 is the main job's number, so it was not built.
