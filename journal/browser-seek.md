# The timeline of a seek in Chromium

## Problem

Beside a CDN, a cold seek took 1.04 times as long at 50 Mbit/s, and a scene in the routers' caches 0.85 times, against targets of 0.85 and 0.5.

The comparison of `docs/performance.md` was run with hooks that record each received frame, each append and the routers' `ss -ti`. Every run below has the same
eight offsets in a segment on each link. It had eight reserved cores of a machine with a load average of 55 to 110, and all but the first had debug servers. The figures show
directions, not results. They are medians in ms at 200, 50 and 20 Mbit/s.

The roofline of a cached seek is one round trip, about 510 KB on the downlink, and 35 ms from the last append to the picture: about 165 ms at 50 Mbit/s and 305 at 20.
A cold one adds a holder's round trip, and each random loss up to one more. At 200 Mbit/s decoding, about 100 ms, is the limit.

| Run | Seek | Page to first frame |
| --- | --- | --- |
| Before, cached | 190, 332, 635 | 659, 922, 1,150 |
| Before, cold (idle machine, other offsets) | 275, 383, 510 | 685, 986, 1,358 |
| Cold: pacing limit of 1.25, gradual read-ahead, skipped frames, inline worker | 250, 264, 577 | 726, 846, 1,138 |
| The same with a limit of 1.125, a smaller module, and pushes from two routers | 312, 360, 584 | 840, 954, 1,098 |
| The same from one router | 271, 269, 574 | 735, 803, 1,180 |
| Cached, with whole scenes in the caches, and channels closed at a seek | 129, 201, 475 | 597, 787, 1,154 |
| The same cold, with CUBIC as the default and 12 s before each seek; four offsets | 235, 310, 471 | 674, 810, 1,104 |

The four changes of the third row were not measured one by one. The timelines show what each removed.
At 20 Mbit/s the targets are missed: a cached seek without a loss took 318 ms, but a loss blocks the push for 100 to 220 ms.

## What the timelines showed

- **BBR never left its startup.** A push left at 2.9 times the downlink and overflowed the 50 ms queue. Six of eight seeks at 50 Mbit/s paused for 40 to 200 ms.
  With the pacing limit none did.
- **Read-ahead filled the link when the next seek came.** The buffer now starts at 4 s and grows with the time played.
- **Two routers read the same holders.** One router's requests delayed the other's audio by about 100 ms, and Chromium decodes nothing without audio. A second router
  now takes part only if the first one's uplink is the limit.
- **A cached scene had gaps.** A relayed download divided each segment between two routers, so the late blocks waited behind the cached ones. Such a download now uses one
  router, which costs more traffic between routers.
- **Canceled reads kept arriving.** With 0.3% loss, channels delivered 230 to 510 KB during seven of eight seeks, without a new request. SCTP cannot take back what it
  has queued, so a seek now closes those channels.
- **The second segment was late.** New channels need about twice as long as the push did. It is now pushed too if its lead is shorter than that.
- **The WebSockets opened up to 130 ms after the module was compiled.** The worker now starts from the page itself, and they are usually open first.
  Optimizing the module for size took it from 348 to 289 KB with Brotli.

## Pacing limit

BBR leaves its startup after three busy round trips without growth. A seek is shorter, so `ss` showed a pacing gain of 2.88 before nearly every seek at 50 Mbit/s.
The router reads BBR's bandwidth every 32 KiB and sets `SO_MAX_PACING_RATE` to 1.125 times its maximum, except for two round trips after it has grown by 8%.
A gain of 1.25 was as good at 50 Mbit/s, but by calculation it fills a 50 ms queue at 20 Mbit/s after 500 KB.

Pacing at a rate that the viewer reports was considered and not built: a slow first read would limit all later ones, whereas the kernel's estimate recovers within a seek.
The models of the simulator and the benchmark do not have this limit.

## Skipped frames

The request names a head and a tail of the video chunk as shares of its length ([segment-layout.md](segment-layout.md)). The router and the viewer derive the same units from that.
At 50 Mbit/s, a seek 1.44 s into its segment completed after about 640 KB; the mean segment has 1,030.
Such a chunk is never whole, so its tag is not checked: each block is proved against the Merkle root, and known plaintext tests the key.

## What did not help

Padding the title's header to fill TCP's first window should save the opening a round of slow start. It delayed the header by 16 ms, gained nothing visible, and cost a viewer that
sends its seek behind its hello a round trip. It was removed. The player's first read still waits for the header, because only the encrypted metadata names the tracks.

## A default upload

`npm run benchmark:playback`, one run each, with a 1080p film and its renditions. The holders are native tabs without a link of their own.

| Case | Result |
| --- | --- |
| 4 Mbit/s | first frame 1,710 ms after navigation, no stall in 20 s |
| 20 Mbit/s, 0.3% loss | starts in 720p, 1080p after 4 s, no stall |
| After a 30 s outage | plays after 0.5 s, 1080p after 4.5 s |
| Held arrow key at 50 Mbit/s | 5.3 to 5.6 pictures per second |
| 1.5 Mbit/s | 16 s without a stall, then a switch to 480p and a stall of 3.8 s |

On the slowest link, slices from several channels complete together, so the time after the first one overstated the rate. A sample now excludes two round trips at most.
That alone still chose 480p in two of three runs, so a rendition may now take 0.7 of the estimate with an empty buffer, not 0.8.
One further run had no stall at 1.5 Mbit/s, although it alternated between 360p and 480p, and the same starts at 4 and 20 Mbit/s.
In that run a source with 250-frame GOPs had a median seek of 327 ms, against 279 with 2 s GOPs.

## Beside the CDN on an idle machine

One run per row at 732526f, seed 204, with the three links side by side on 10 cores each.

| Blindcast / CDN (ratio); bold misses the target | 200 Mbit/s, 30 ms | 50 Mbit/s, 45 ms | 20 Mbit/s, 60 ms, 0.3% | Target |
| --- | --- | --- | --- | --- |
| Cold, median of 20 | 224 / 214 (1.05) | 256 / 355 (0.72) | 442 / 673 (**0.66**) | 1.4, 0.85, 0.65 |
| p90 | 272 / 296 (0.92) | 375 / 492 (0.76) | 641 / 795 (0.81) | 1.3, 0.9, 0.9 |
| max | 407 / 428 | 642 / 675 | 790 / 848 | 2 s |
| Warm routers, median of 16 | 124 / 194 (0.64) | 175 / 342 (**0.51**) | 467 / 651 (**0.72**) | 0.7, 0.5, 0.5 |
| p90 | 160 / 319 | 225 / 449 | 904 / 740 | |
| max | 174 / 329 | 275 / 490 | 974 / 780 | |
| Hover 300 ms, median of 12 | 101 / 211 (0.48) | 115 / 318 (0.36) | 275 / 642 (**0.43**) | 0.65, 0.4, 0.4 |
| p90 | 132 / 246 | 163 / 449 | 443 / 842 | |
| max | 133 / 313 | 235 / 705 | 451 / 944 | |
| CUBIC and 12 s delay, median of 12 | 225 / 309 | 256 / 394 | 453 / 2214 | |
| p90 | 309 / 379 | 408 / 501 | 590 / 3229 | |
| max | 389 / 380 | 425 / 549 | 658 / 3946 | |
| Our CUBIC median over our cold median | 1.00 | 1.00 | 1.02 | 1.15 |
| The same, over the cold run's first 12 (224, 276, 460) | 1.00 | 0.93 | 0.98 | |
| Page to first frame, cold run, median of 3 | 632 / 601 (**1.05**) | 836 / 921 (**0.91**) | 1101 / 1501 (0.73) | 1.0, 0.85, 0.75 |
| Idle click, cold run, slower of 2 | 117 / 176 (0.66) | 101 / 169 (0.60) | 113 / 174 (0.65) | 1.1 |

Of 180 seeks each, Blindcast had no failure, timeout or rebuffer, and its slowest took 974.
The CDN rebuffered after 12, all at 20 Mbit/s: 0 cold, 2 in the warm row (212, 435), 1 in the hover row (205), 9 with CUBIC (243 to 1978).
The script counts one more CDN timeout and rebuffer (CUBIC, 200 Mbit/s). Its previous target was 353 s, so the film ended during the delay; its frame came in 322 ms, which is in the percentiles.
At 20 Mbit/s warm routers gained nothing over cold ones, and their p90 and max are worse than the CDN's.
The CDN's own median varied by 5 to 12% between the three BBR rows. Load average was at most 17; vCPU wait 5-23 s per repeat.

| Every start, Blindcast / CDN | 200 Mbit/s | 50 Mbit/s | 20 Mbit/s |
| --- | --- | --- | --- |
| Page, cold | 612 632 639 / 589 601 614 | 832 836 859 / 918 921 974 | 1080 1101 1114 / 1495 1501 1503 |
| Page, warm | 573 582 / 585 589 | 785 786 / 923 968 | 1107 1173 / 1436 1501 |
| Page, hover row | 619 633 / 594 631 | 829 831 / 981 991 | 1112 1256 / 1495 1633 |
| Page, CUBIC | 623 640 / 576 598 | 861 862 / 970 978 | 1075 1150 / 1613 2103 |
| Idle click, cold | 103 117 / 171 176 | 99 101 / 168 169 | 87 113 / 166 174 |
| Idle click, warm | 93 97 / 170 181 | 94 102 / 179 180 | 95 96 / 167 179 |
| Idle click, hover row | 93 / 179 | 91 / 188 | 113 / 168 |
| Idle click, CUBIC | 122 / 172 | 93 / 173 | 95 / 165 |
