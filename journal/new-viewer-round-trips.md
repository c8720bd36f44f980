# A new viewer's round trips, and who gets a push

## Problem

On 140 machines a new viewer's seek took 667 ms at p50 and 1,312 at p99, against a limit of 210 and 367. Half of the median was the wait for the first byte. These are the quarter of the viewers whose title opened after 150 ms or more,
mostly on the link of 45 ms, from that run's histories:

| Source of the seek | Count | p50 / p90, ms | Reply to first channel | From there to the first block | The rest, p50 / p99 |
| --- | --- | --- | --- | --- | --- |
| Caches | 1,204 | 903 / 1,035 | 275 | 132 | 175 / 639 |
| Routers, including viewers without UDP | 396 | 551 / 712 | | | 151 / 593 |
| Both | 91 | 1,220 / 1,395 | 264 | 124 | 521 / 1,000 |

A rest of 450 to 650 ms is probably SCTP's timeout of 400 ms after a lost tail.

## The round trips

R is the viewer's round trip to its router, C the cache's, and P that between the two.

| Step | Cost | Can it go? |
| --- | --- | --- |
| TCP, TLS and the upgrade, which has the ticket | 3 R | No |
| STUN, after the click | R + 10 ms | Only with caches behind no NAT; see below |
| The request, the offers and their answers | R + C | No |
| ICE and DTLS 1.3 | 2 P | No |
| SCTP | 1.5 P until the first end is open, and P / 2 to the other | Browsers have no SNAP by default |
| The first data | Arrived up to P after the viewer's end had opened | **Yes** |
| Slow start | A further P for one block, and 4 P for eight | Only with more lanes |

## The DTLS roles

A channel's [first block](crowd-caches.md#later-steps) was meant to leave a round trip before the viewer's first request could arrive. That was measured only in the simulator, in which the answerer's end opens first. **In Chromium, Firefox and
the native driver the DTLS client's end opens last**, and that was the answerer. Its block left as the request arrived, and gained nothing.

An answerer whose offer has a read now treats that offer as `a=setup:active`, and becomes the DTLS server. Two Chromium 156 processes through a proxy that delays and filters as NATs do, with the answerer behind a restricted one. Cells are
medians of seven, in ms from the answer's arrival to the first block and to the eighth:

| P, and the round trip of signaling | Open offerer: before | After | Restricted offerer: before | After |
| --- | --- | --- | --- | --- |
| 30, 40 | 168, 266 | 168, 265 | 222, 319 | 181, 279 |
| 45, 60 | 241, 383 | 240, 380 | 286, 429 | 241, 382 |
| 70, 90 | 372, 591 | 371, 591 | 416, 637 | 372, 591 |

So the three quarters of the viewers who are behind a filter gain 40 to 47 ms, and the others lose nothing. I had expected a whole P. The answerer repeats its checks every 50 to 60 ms, and one of those passes the NAT early.
With Firefox 153 at either end or both, a first small message came after 266 to 282 ms instead of 317 to 340 at a P of 60 (one run each). Native peers at a P of 100 gain 10 to 35 ms.

Other channels keep their roles, because the offerer's request goes first, and would leave up to a round trip later. A run of `bench` was too overloaded to show the difference.

## Pushes to the slowest

A push halves a slow viewer's seek, but a crowd got none beyond 60 ms of backlog, and the routers' median was 150. So the time of arrival decided, and [the price's rank](page-start.md#pushes-for-the-slowest) hardly mattered.

All figures are simulated, in ms. "Population" is `population-silent-faults.toml` with two routers of 60 Mbit/s, 1,800 tabs, 1,650 viewers in 7 s and no fault. "Premiere" is `premiere-30k.toml` with four routers of 500 Mbit/s,
3,000 tabs and 3,000 viewers in 6 s. "Internet" is `internet.toml` for 46 s. A p99 pools the seeds. Each row has its own baseline, because other changes arrived meanwhile.

| Variant | Scenario, seeds | New viewers' p99 | Cost |
| --- | --- | --- | --- |
| The rank prices every seek, against one mean per router | Internet, 1 to 3 | 999 to 986; cold 689 to 626 | Cold p50 360 to 390 |
| That, and a push is not priced by the playback beyond 400 ms | The same | 999 to 908 | Stalls 0.09 to 0.57% |
| | Population, 1 | 1,037 to 1,004 | Cold p50 194 to 339 |
| The sixth power of the completion time in place of the rank, with that price | Internet, 1 to 3 | 999 to 1,021 | Cold p50 427 |
| A crowd is limited by the backlog of seeks alone, with a lower weight for the start | Premiere, 1 | 1,613 to 1,856 | Stalls 1.6 to 3.9% |
| A sixth of the uplink for a crowd, whatever the backlog | Population, 1 | 1,004 to 975 | Average viewers use it up |
| A price that doubles with each 15 ms of the crowd's own pushes, which get at least a fifth | Population, 1 and 2 | 1,031 to 885 | Cold p99 449 to 596 |
| | Premiere, 1 | 1,643 to 1,852 | The pushes probably delay the caches' copies |
| A push is forecast behind seeks only, and not behind playback | Internet, 1 to 3; 11 to 13 | 969 to 916; 935 to 915 | Playable p99 664 to 724, and a worse p90 on the new seeds |
| A part of a start counts toward it | Internet, 11 to 13 | No change | |
| The limit of 60 ms grows with the rank, up to 300 | Population, 11 to 13 | 980 to 888 | In `crowd.toml` cold titles play after 167 ms instead of 123 |
| **The same, but seeks and fills still may not exceed 60 ms** | Population, 11 to 13 | **1,001 to 905; p90 873 to 718** | Servers' share 8.5 to 8.8%. Cold and connected viewers and `crowd.toml` do not change |

The last row (bd4177b3 and 23464fdc) was adopted, and undone after [two runs on 140 machines](full-size-runs.md#without-the-pushes-behind-playback).
Its seeds had p99s of 984, 1,014 and 1,020 before, and 916, 899 and 904 after. The row above it, with the two before that, left the premiere unchanged on seeds 11 and 12 (1,557 and 1,577): its routers' backlog is mostly beyond 300 ms.
Alone, it took a quarter of the population on all 12 routers from 816 / 916 to 727 / 900 at p90 / p99 (seed 21). The last row itself gave the premiere 1,544 against 1,493 on seed 11, with a p90 of 1,141 against 1,168, and was not run on the quarter.

## The simulator's handshake was too short for open viewers

`complete_handshake` charged an offerer behind an open NAT three round trips, and opened the answerer's end first. As the DTLS client it needs four, like any other. So `sim` was one P too fast on channels with a first block for a quarter of the viewers, and it showed
none of the gain above, which it had assumed all along. That is corrected. The simulated figures above, and those of earlier entries, precede the correction.

## Not built

- **A request without the wait for STUN,** with candidates that follow. A cache behind a NAT cannot be reached before it has the viewer's address, so its first block would leave about when it does now. Only open caches save R, and
  the fast ones among them can serve about half of the new viewers of `premiere-30k.toml`. Viewers behind a symmetric NAT would also ask twice.
- **The caches' offers with the header,** which the viewer answers at its click. The same bound applies, and each visitor who never clicks would occupy 12 connections.
- **Replacing the wait for the second STUN answer.** A browser does not report an answer that repeats an address, so the 10 ms cannot end early.

## What stands in the way

A viewer of 45 ms who gets no push needs 5 R + C + 5 P + 45 ms for one block of each lane, of which 35 are the browser's. That is 450 to 675 ms with caches of 20 to 30 ms, before any queue, loss or further block. A segment of 1 MB adds three round trips or more. So 850 ms in
`internet.toml` needs a push for nearly all such viewers, at routers whose playback already stalls, and the variants that came near it did so at that playback's cost. In `premiere-30k.toml` the slowest 1% are viewers of the failed
region, with 30 ms more in each of about 15 round trips, at routers whose backlog is 200 to 1,000 ms.
