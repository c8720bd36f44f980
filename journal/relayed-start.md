# Relaying the start of a seek

## Problem

A cold seek waited for new data channels: on `internet.toml` they open after 270 ms, and the segment was whole after 560 ms. Nothing played before that.
The viewer and every holder already have sessions with routers.

## Design

The router answers a seek and reads its first units from the holders at once. The viewer enters these units in its fetch as requests that are already
outstanding, so the ordinary planner covers the remainder and any failure.

Blocks are verified against the pack ID, which only the router names. To release a prefix, the viewer also needs the chunk's own BLAKE3 chaining values. Two holders compute
them, and they merge to the chunk ID in the verified leaf. Without them the chunk is released whole.

## How much to push

Simulated, one run each: the cold load of `internet.toml` alone, with 250 tabs for 60 s. Its four routers have 80 Mbit/s each, and its seeks need 124 Mbit/s.
Cells are p50 / p99 in ms. The share counts all router egress, and is high because these viewers play only 4 s.

| Variant | Whole | Playable | Routers' share |
| --- | --- | --- | --- |
| No push (28 s, 1,000 tabs, before routers used BBR) | 558 / 891 | 558 / 891 | 20% |
| The whole segment until 200 ms are queued (the same) | 499 / 1,071 | 251 / 714 | 84% |
| 30%, and the rest with 5% of the uplink | 521 / 857 | 203 / 492 | 50% |
| And a channel for each 48 KB of the remainder instead of 96 | 500 / 845 | 204 / 467 | 50% |
| The same with 22% | 516 / 809 | 342 / 599 | 45% |
| **45%, from the router's own tabs first** | 487 / 784 | 188 / 380 | 58% |
| 65% | 459 / 758 | 204 / 483 | 71% |
| 100% | 365 / 780 | 221 / 605 | 78% |

I expected whole segments to be best. They load these routers to two thirds, because half of the blocks cross a second router, and the queue then delays every start.
With the premiere beside it, a spare share of 25% instead of 5% gained 41 ms at the median and raised stalls from 2.7% to 4.0%.

## With routers that have room

The same load on routers of 4 Gbit/s, which push whole segments. Each row adds to the one above; other changes lie between the first two.

| Variant | Whole | Playable | Duplicates |
| --- | --- | --- | --- |
| One session of each holder | 244 / 631 | 171 / 402 | 7.9% |
| No relay duplicates a push that is running | 233 / 580 | 166 / 400 | 3.1% |
| No preference for the router's own tabs | 232 / 579 | 163 / 396 | 3.2% |
| Both sessions of each holder | 215 / 587 | 150 / 371 | 3.2% |
| The router restores the order of the slices | 218 / 585 | 151 / 358 | 3.0% |

The order matters where the viewer's link is the bottleneck: at 100 ms the first video part came after 307 ms instead of 352. Beside partial pushes it raised duplicates from 4.6% to 6.4%, so those
are not reordered.

## The first video part

After 40 idle seconds at 100 ms RTT, the first video part was released at 307 ms. I suspected the chunk tree, but the simulator's trace shows it at the viewer at 121 ms.
The router had sent the first units in order by 101 ms. The viewer's session was in slow start, so each doubling of the bytes ahead of the first part costs a round trip.

The first pushed unit held the last block of the video and the first of the audio. That made 112 KiB up to the first video part, more than the first three flights carry.
Units of a seek are now split at chunk boundaries, which leaves 96 KiB. The part is released at 258 ms, and the segment is whole at 472 ms as before.
A seek whose audio starts on a unit boundary gains nothing. The audio and the slow start remain ahead of every first part.

The trace also showed that a router sent five of its six reads at `Prefill`: it treated a path through another router as a hedge. Only a reserved path is one now.
This changes no time in the idle cluster, and it was not measured under load. It does not apply to routers below 400 Mbit/s, which reserve those paths.

Router distances were reduced by 3 ms, which changed the order of the holders in this seek. The subtraction is removed.

Simulated `internet.toml`, cold load, means of seeds 3 to 8 in ms, with all three changes. The differences are within the variation between seeds. Chromium was not measured.

| | Whole | Playable | Seeks over 2 s, total | Stalled, all loads |
| --- | --- | --- | --- | --- |
| Before | 517 / 1,158 | 194 / 718 | 6 | 0.24% |
| After | 517 / 1,104 | 193 / 735 | 4 | 0.25% |

The cold p99 of seeds 3 and 4 rose from 889 and 936 ms to 1,086 and 1,191 in 8dc3185, which warms a waiting audience and serves short buffers first (warm-audience.md).
That commit lowered stalls from 1.6 and 1.5% to 0.5 and 0.3%, and the connected premiere's p50 from 566 and 600 ms to 314 and 338.

## What did not help

Refusing relays for seeks while the router has a queue changed p99 by -34, 0 and +186 ms in three scenarios. With 120 ms between every peer and the routers, channels
open after 870 ms, playback relays too, and 80 Mbit/s routers are overloaded: 6% of the seeks took over 2 s.

## Against the previous release, on an idle machine

Old and new ran alternately. `docs/performance.md` has the methods and the full new figures.

Chromium, f7a573d against 451b9e0, on the links of 200, 50 and 20 Mbit/s: the median cold seek fell from 1,359, 1,294 and 1,609 ms (24 seeks each, in three runs) to 275, 383 and 510
(20 each, in one run). Rebuffered seeks fell from 42 of 72 to 3 of 60. The host was contended during the new cold run. Warm routers gained little on the two slower links, probably because
the viewer's downlink is the limit there; not fetching the non-reference frames is the untried remedy.

`bench scenarios/internet.toml`, the baseline against babff17, seeds 101, 102 and 103:

| | Old p50 | Old p99 | New p50 | New p99 |
| --- | --- | --- | --- | --- |
| Cold | 634, 604, 617 | 2,221, 1,652, 1,354 | 552, 522, 538 | 1,397, 1,178, 1,305 |
| Connected premiere | 700, 682, 648 | 1,029, 1,094, 1,344 | 305, 322, 345 | 932, 909, 962 |
| Unconnected premiere | 865, 882, 869 | 5,087, 3,482, 3,200 | 837, 809, 827 | 1,534, 1,457, 1,826 |

Seeks over 2 s fell from 25, 11 and 3 to 1, 0 and 1, and stalls from 9.2, 5.6 and 4.1% to 1.7, 0.4 and 0.4%. Later commits changed the order of pushes, the viewers' read-ahead and the
choice of caches; Chromium was not measured after them. At e46ae87 the same three `bench` seeds, without the baseline beside them, had a cold p99 of 1,295, 1,111 and 1,225, a connected
p99 of 1,003, 730 and 794, and 3, 1 and 0 seeks over 2 s. A sweep of seeds 8800000 to 8800999 at that commit broke P4 in 8800221 and 8800460, neither diagnosed.
