# Why slow links stalled on real processes and not in `sim`

## Problem

`slow-links.toml` stalled for 1.1 to 1.4% in `bench`, and servers sent 62 to 67% of the bytes. `sim` had 0.11 and 38%. Both runners then logged every read: its mode, deadline,
phases, bytes by path, and the stall that it caused. The link of 1.5 Mbit/s hardly stalls in either. The difference is on 4 and 8 Mbit/s, where viewers change renditions.

## What the runners model differently

One run each with seed 401 and 359 seeks, on an idle machine. The last three rows are means of two other seeds, with half of the tabs and titles.

| Runner | Stalled, % | On 1.5, 4 and 8 Mbit/s | Servers' bytes | Duplicates | `quality_ratio` |
| --- | --- | --- | --- | --- | --- |
| `bench` | 1.17 | 0.09, 1.63, 1.42 | 0.65 | 0.130 | 0.80 |
| `bench` with backpressure | 0.97 | 0.17, 1.27, 1.22 | 0.66 | 0.121 | 0.83 |
| `sim` | 0.08 | 0.00, 0.06, 0.16 | 0.42 | 0.047 | 0.91 |
| `sim`, smaller | 0.16 | 0.13, 0.04, 0.34 | 0.40 | 0.059 | 0.91 |
| That with a downlink that drops packets | 0.34 | 0.00, 0.44, 0.54 | 0.60 | 0.117 | 0.86 |
| And with the routers' pacing limit, roughly | 0.25 | 0.03, 0.42, 0.25 | 0.58 | 0.105 | 0.89 |

- **`bench` had no backpressure.** The viewer models the TCP connection, so the loopback socket and both ends' buffers lay between the router's priorities and the model: by
  their sizes about 200 KB, against 36 KB on a real slow socket. I expected that to be the whole gap, and it is a fifth of the stalls at most. The viewer's shaper now tells the router's
  how many bytes the modeled socket takes. It does so only on one machine, because a real delay would make that limit a window.
- **`sim`'s downlink drops nothing.** A frame that finds the queue full is delayed once, by a round trip and the queue. In `bench` two routers in BBR's startup and three channels overflow
  the queue, retransmissions are lost again, and every loss holds back its connection. A read then shows 1 Mbit/s on a full link of 8, and the next reply takes 700 ms. That explains the
  servers' share and the duplicates. The remaining stalls of `bench` were not traced; its SCTP recovers from several losses as slowly as Chromium's, and `sim`'s does not.
- **Neither has the routers' [pacing limit](router-sockets.md)** outside a restart, so `bench` overflows a queue more than Linux does.

The dropping downlink was an experiment of 20 lines: senders push single packets into the viewer's `LinkQueue` through a global map. Shards may not share state, so it cannot be merged.
A proper version needs the receiver to report each lost packet to `Flow`. Until then, **confirm any change for links below 20 Mbit/s with `bench`.** More random loss in `sim` is no substitute:
with 0.5 and 1% it stalled for 0.55%, but no variant below differed from that by more than the noise.

## What the player did wrong

| Finding | Evidence | Change |
| --- | --- | --- |
| A pause counted as the link's rate | 90 reads were abandoned after 175 seeks, many 0.8 s after their start | A running read lowers the rate by the rule for completed ones: geometrically, with a weight of t / (t + 1 s) |
| A push that arrived together with its reply had no duration | Downlinks of 16 to 160 MB/s, toward which the throughput then moved | Its sample starts a round trip before the fetch |
| The throughput exceeded a known capacity | Three segments of 4 Mbit/s on a link that had shown 3.7 | A slow link's capacity bounds it |
| The next segment overtook a late one | A playback read lacked two units for 1.9 s, while the next read, a seek by then, filled the link | No read overlaps a playback read that is needed within 1 s |

Simulated with the dropping downlink, as means of seeds 1 and 2 in the first five rows and of seeds 1 to 3 after them. Single seeds differ by up to 0.17.

| Variant | Stalled, % | `quality_ratio` | Full quality p90, ms |
| --- | --- | --- | --- |
| Before | 0.34 | 0.862 | 6,346 |
| No read is ever abandoned | 0.51 | 0.912 | 2,413 |
| Only the blended rate | 0.39 | 0.902 | 2,414 |
| Only the push's sample | 0.29 | 0.863 | 6,318 |
| Only the capacity | 0.29 | 0.854 | 6,439 |
| Only no overlap | 0.27 | 0.862 | 6,327 |
| No overlap, and the blended rate | 0.34 | 0.902 | 2,417 |
| And the push's sample | 0.24 | 0.905 | 2,406 |
| **And the capacity** | **0.18** | **0.901** | **2,482** |

The blended rate buys quality and costs stalls, and the other three take those back. The seek p99 stayed between 1,446 and 1,484. With seeks that interrupt playback, stalls fell
from 0.61 to 0.30% and the quality rose from 0.80 to 0.84. `mobile.toml` with renditions did not change.

## On real processes

The seeds 501 to 503 ran at once on 32 cores, which were up to 95% busy. The commit also has the backpressure and [other changes to channels](internet-after-speed-work.md#at-18596123), and the earlier
figures are of other seeds, so this separates no gain. One run of the unchanged player with backpressure had 0.97%, so **the player's changes are not shown to reduce the stalls of `bench`.**

| | p99 | Slowest | Stalled, % | On 4 Mbit/s | On 8 | `quality_ratio` | Servers' bytes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 617a82c0 | 1,538 / 1,513 / 1,506 | 3,467 | 1.39 / 1.24 / 1.10 | | | 0.82 to 0.83 | 0.62 to 0.67 |
| 18596123 | 1,569 / 1,492 / 1,618 | 1,895 | **1.11** / 0.82 / 0.92 | 1.82 / 1.22 / 1.22 | 1.07 / 1.13 / 1.34 | 0.84 to 0.85 | 0.57 to 0.59 |

Next, give `Bbr` the routers' pacing limit from shared code, and calibrate it with `tun_link`. Then trace the playback reads that wait for a channel's timer.

## What was not adopted

The last three rows were measured with the rough pacing limit, and with the overlap still allowed, whose removal gave 0.28 to 0.10% there.

| Option | Result |
| --- | --- |
| A replacement waits for the 128 KB that may be on their way | 0.18 to 0.15%, but 3 s more stall in the unit test of a link that collapses |
| A restart also counts the segment that it reads again | 0.19 to 0.18%, and none when scrubbing |
| A playback read needs a lead of 1 s beyond its transfer, not 0.5 | 0.28 to 0.12%, but servers sent 0.61 of the bytes against 0.56 |
| A step up needs a lead of 1.5 transfers | 0.28 to 0.18%, but full quality took 4.4 s at p90 |
| Copies of late playback after 0.5 s, not 1 | 0.28 to 0.24% |

## The stalls of `internet.toml`

They had risen from at most 0.06% in 0.3.0 to between 0.24 and 0.65%. They are no gap between the runners: with seed 402 the connected viewers stall for 0.43% in `bench` and 0.60% in `sim`.
Nearly all of it is the premiere's 24 viewers without UDP, who stall for 6 to 9%. While one router is paused, the other three send the starts of cold seeks first. A playback read then gets
its first slice at its deadline, and a dense segment takes 3 to 6 s. Late reads also received up to 1.86 times their bytes.

Without the overlap, that seed's 0.60% became 0.38%. A stream gives a busy router later deadlines, which helps only if it has channels. Keeping the early deadlines for a relayed stream
gave 0.20%, but raised the cold p99 of three seeds by 9, 15 and 34 ms. It was not adopted, because seeks come first and the stalls are within P4.
