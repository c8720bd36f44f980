# Where the time of a small seek goes in Chromium

## Problem

With renditions a seek is about 190 KB, yet its first frame took 0.66 of a CDN's time at 200 Mbit/s, and 2.0 s at 1.5 Mbit/s, where the CDN needs 1.4. The simulator showed neither.

The comparison of `docs/performance.md` was run with hooks in the page and its worker, which record each frame on a socket, each append and each presented frame, and with a packet trace
of all links. The traces below had four cores at high priority, on a machine with a load average of 50 to 100. That adds about 20 ms of noise to a seek, so on fast links the evidence for a
single change is its packet trace, not a median.

## What the traces showed

| Finding | Evidence | Change |
| --- | --- | --- |
| **Routers had a wrong round trip for every browser.** They timed the challenge to the hello, which on a preconnected socket includes the module's download, and never pinged a busy viewer | Two routers pushed every seek, also at 30 ms and at 1.5 Mbit/s | A router pings a viewer that asks for the header. The pong precedes its first seek |
| **One holder sent most of a seek.** A router kept the rate of an earlier fetch for an idle session, and assumed slow start for the others | 130 KB from one holder of 30 Mbit/s, which is 35 ms. Afterwards the three holders had usually finished 85 to 95 ms into the seek, not 100 to 120 | A router's seek uses no earlier rates |
| **The pacing limit throttled small seeks.** BBR measures at most one burst per round trip, so the limit kept a session near its previous seek's rate | A constant 21 KB per 5 ms for 65 ms, on a link of 200 Mbit/s. Afterwards 84 KB left within 8 ms | The limit applies once a burst would queue for 30 ms |
| **A browser never got padding,** because the page reads its first segment at once | In a page's first seek the standby sent its half at 1 MB/s, and ended 70 to 90 ms after the gateway | The standby's padding follows that read |
| **A small seek was two ranges of a pack,** with four partial blocks and two pushes | Median of 197 KB for 143 KB of media. Afterwards 180 | Uploads put audio between the main video and the smallest rendition. A middle rendition now costs one block more |
| **A target in a segment's last 250 ms waited for two reads in sequence** | At 50 Mbit/s, three targets in the last 70 ms took 242, 275 and 292 ms. Afterwards 226, 196 and 285 | Both reads start together if the link carries the first within two round trips |
| **A canceled unit kept a data channel busy for seconds.** Beside BBR, SCTP sends 5 KB per retransmission timeout | 20 to 35% of 1.5 Mbit/s throughout the next seek | On a slow link a seek closes all channels |
| **The stream chose 480p on 1.5 Mbit/s,** because it counted only the media's bytes | 260 KB fetched for 223, and stalls of 0.5 to 3 s after 11 of 16 seeks | Each read counts 48 KB more |
| **A slice's last 250 bytes shared a TLS record with the next slice** | They arrived 70 to 240 ms after the rest at 1.5 Mbit/s, and with the next frame | A record ends with its slice |

Simulated, `slow-links.toml` with 60 viewers, one change at a time. The first two rows have seeds 1 and 2, and the others 1 to 3:

| Variant | p99 | Playable p99 | Over 2 s | Stalled | `quality_ratio` | Full quality p90 | Servers' bytes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Channels stay open | 1,866 | 1,493 | 3 | 0.50% | 0.84 | 2,467 | 0.63 |
| They close | 1,841 | 1,351 | 5 | 0.46% | 0.84 | 2,467 | 0.64 |
| The same on three seeds | 1,831 | 1,319 | 7 | 0.42% | 0.84 | 2,471 | 0.64 |
| **And 48 KB per read** | 1,752 | 1,145 | 0 | 0.15% | 0.83 | 2,495 | 0.62 |
| And a step up to at most 60% of the link, plus 15% per buffered segment | 1,795 | 1,202 | 2 | 0.13% | 0.83 | 3,140 | 0.61 |
| And pushes until 3 s are buffered, not 2 | 1,774 | 1,123 | 1 | 0.08% | 0.82 | 3,691 | 0.73 |

The last two were not adopted: they delay full quality on 4 and 8 Mbit/s, and the last one loads the routers.

Read-ahead now also pauses while the pointer is on the chapter bar and 4 s are buffered. Its gain was not measured: the thumbnail benchmark hovers 1.5 s after a seek, when less is buffered.

## Where the time goes now

One run of 33 to 43 seeks per link, on a 32-core machine that 17 such comparisons kept three quarters busy. Times are ms from the slider's event. Each cell has the median, the slowest seek,
and in parentheses the bound for a median target. A column's slowest values are of one seek.

| Mbit/s, round trip, loss | 200, 30 | 50, 45 | 20, 60, 0.3% | 20, 120, 2% | 4, 60 | 1.5, 60 |
| --- | --- | --- | --- | --- | --- | --- |
| The request leaves the worker | 2, 3 | 2, 4 | 2, 1 | 2, 2 | 2, 2 | 2, 1 |
| Located | 34, 41 (30) | 52, 64 (45) | 71, 69 (60) | 131, 329 (120) | 88, 408 (60) | 108, 124 (60) |
| First 16 KB | 83, 120 (62) | 99, 118 (78) | 130, 130 (97) | 232, 340 (157) | 182, 550 (124) | 331, 234 (182) |
| Audio appended | 90, 160 | 116, 222 | 162, 219 | 319, 890 | 354, 739 | 485, 483 |
| Last append before the frame | 106, 186 (70) | 144, 294 (94) | 201, 390 (136) | 386, 899 (196) | 523, 945 (322) | 1,134, 2,138 (708) |
| Decoded and sent to the compositor | 127, 206 (85) | 166, 306 (100) | 216, 410 (141) | 398, 929 (201) | 534, 962 (327) | 1,138, 2,141 (713) |
| **The frame's callback** | **137, 216 (93)** | **171, 312 (108)** | **223, 422 (149)** | **404, 940 (209)** | **542, 972 (335)** | **1,154, 2,153 (721)** |
| Median over bound | 1.5 | 1.6 | 1.5 | 1.9 | 1.6 | 1.6 |
| In all, verifying and decrypting in wasm | 6, 25 | 6, 20 | 6, 10 | 7, 11 | 6, 4 | 6, 11 |
| The slowest seek's target in its segment, s | 1.82 | 1.88 | 1.89 | 1.99 | 0.49 | 1.99 |

The last append took 0.5 to 0.7 ms from the worker to the page, and 0.2 to 0.4 ms in Media Source. Emptying the buffers ends before the reply. So the page and the worker compute for under 10 ms, the
decoder adds 4 to 22, and the rest is the network.

The bound is a round trip to a router and one of 30 ms to the holders, and then 110 KB at 95% of the downlink or of three holders' 30 Mbit/s: the audio, and the video to the middle of a segment. The
decoder needs 5 ms after the last byte and 25 after the first, and the display half of a refresh. It has no loss.

Before these changes, 8 to 12 seeks per link on the busier machine had medians of 205, 244, 301, 429, 707 and 2,023 ms, and 2,513 at 1.5 Mbit/s with a queue of 200 ms, which is now 1,144. The
machines differ, so the first four gains are overstated: there, 200 Mbit/s varied between 174 and 210 with and without the changes. The slow links also gained from [the scheduler](downlink-load.md).
On that machine it, with the first six changes, left 1,615 at 1.5 Mbit/s. Closing channels and the read overhead left 1,342, and the TLS records with the scheduler's later limit on copies 1,227.

## What stands in the way

- **Half of a CDN's time at 200 Mbit/s is 112 ms,** a fifth above the bound. The holders' hop costs 30 ms. Slices of 32 KB are stored and forwarded twice, which costs about 20, and the frames arrive too close together for decoding to overlap them.
- **At 1.5 Mbit/s a first frame waits for about 170 KB, not 110.** Chunks are read in blocks of 16 KB, verified in blocks with other boundaries, and sent in slices of two. Finer slices would be a change of the formats.
- **The slowest seeks have targets in a segment's last frames,** which Chromium decodes only with the next segment's first. That takes about 300 KB, or 1.9 to 2.2 s at 1.5 Mbit/s. Targets in the last 0.3 s
  also play a second small segment, which sets the p90 of full quality, and they stall on slow links.
- **BBR can stay at half of a slow link for seconds.** One traced seek of 2.5 s ran at a constant 80 KB/s with the link otherwise idle. It looks like BBR's policer mode, and a busy socket is never restarted.
- **Near holders duplicate a push** (`near-holders-duplicate-a-push`). On loopback at a load average of 100, eight hovers received 0 to 83 KB over channels beside a push of 500 KB, and four on another page 250 to 350.
  The test of hovering had failed that way before these changes. The likely cause, which was not traced: a pushed path is forecast from its first late slice on, and a copy of a unit beyond the first 256 KB counts
  as free, although a near router has sent everything before a cancellation arrives. Copies now [wait for the deadline](channel-count-and-first-blocks.md#copies-of-a-paused-push).
- **Seeks without renditions may have become slower.** Their ratios to the CDN were 1.06, 0.79 and 0.76, against 0.93, 0.69 and 0.73 on an idle machine. One pair of runs with the same 12 targets, at a load
  average of 100, had medians of 362 before and 398 after at 50 Mbit/s, and 625 and 648 at 20. Single seeks differed by 100 ms either way. The six targets between 1.1 and 1.75 s lost 59 ms on average, and the nine
  earlier ones 28. The suspect is the next read's overlap, which rose from one round trip to two for every lead under 1 s, and not only under 250 ms.

## Not built

- **The ticket in the preconnected sockets.** It would save a page one round trip, about 5% of its start, and no seek anything. TypeScript would have to cut the ticket out of a link that also has the keys.
- **Moving a target in a segment's last frames to the next keyframe.** That would halve those seeks on slow links, but a seek is exact, and a CDN could do the same.
- **Silent audio at the target,** so that the picture precedes the 48 KB of audio. Playback would start no earlier.
