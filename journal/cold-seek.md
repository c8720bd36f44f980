# Cold seeks

## Problem

A cold seek reads about 1 MB (2 MB at p99) from three holders to which the viewer has no channel. `cargo run --example roofline
scenarios/peak.toml` gives these lower bounds, with idle links, no loss and no CPU time:

| Sources | p50 | p99 |
| --- | --- | --- |
| 3 random holders, open channels | 123 ms | 360 ms |
| 3 random holders, 1 new channel each | 352 ms | 615 ms |
| 3 random holders, 3 new channels each | 294 ms | 556 ms |

Round trips are therefore more than half of the time. I had assumed that slow start doubles the window. Chromium's SCTP
multiplies it by 1.5, so a third of a segment needs 7 round trips, and the number of channels matters as much as the uplinks.

## Options

`sim scenarios/peak.toml`, seeds 21-26, all seeks, with one thing changed from the code before d810d0c. That code had a feedback
bug (hot-content.md) that hit seed 25 in some variants and inflates their mean p99. The second row is the fixed code.

| Variant | Change | p50 | Mean p99 |
| --- | --- | --- | --- |
| Chosen: 12 prepared offers, up to 4 channels per holder, striped | | 290 | 678 (seed 25: 1,058) |
| The same after the fix | | 286 | 606 |
| No prepared offers | `PREPARED_OFFER_COUNT = 0`, which also leaves 1 channel per holder | 424 | 819 (seed 25: 1,129) |
| One channel per holder | `MAX_HOLDER_CHANNEL_COUNT = 1` | 367 | 678 |
| One holder, the fastest, with 4 channels | the other holders marked `is_fallback` | 317 | 644 |
| 1 MiB packs | `--set storage.pack_mib=1 --set tabs.quota_mib=64` | 280 | 598 |
| 8 MiB packs | `--set storage.pack_mib=8 --set tabs.quota_mib=64` | 280 | 601 |

Each change's own gain in p50: several channels per holder 77 ms, prepared offers 57 ms, striping over holders 27 ms. One holder
is closer to striping than I expected, because placement gives most packs a fast holder; its worst seek was 1,182 ms against 807.
Pack length does not affect a seek, so repair chose it (pack-length.md).

## The scheduler

The fetcher plans every unit on the path with the earliest predicted arrival and requests only two round trips of that plan.

- Predicting from the mean rate since the request reacts too late to a halved window. The rate over the last 1.5 to 3 round trips
  lowered the mean p99 with 0.5% loss from 664 to 656 ms (all seeks) and from 736 to 721 ms (premiere). A small gain; kept.
- A limit of three copies per unit blocked hedging when three channels led to one departed holder: 9 of 256 sweep seeds had a 4 s
  seek. Silent paths no longer count toward the limit.

## Overflowing the viewer's downlink

On real processes, the slowest seeks were viewers with a 50 Mbit/s downlink who received 20-40% duplicate bytes: 12 channels
overflowed the queue, lost packets, looked late and were duplicated.

| Limit on outstanding bytes (sim) | peak, all p50 | peak, premiere p50 | swarm p50 |
| --- | --- | --- | --- |
| None | 285 | 252 | 405 |
| From the rate in the same fetch | 291 | 328 | 526 |
| From the rate in earlier fetches (chosen) | 286 | 252 | 405 |

The first limit failed because a 32 KiB unit takes two round trips of slow start to appear, so the measured rate throttled its own
growth. The chosen one costs nothing in the simulator, which underrates the overflow. Its gain on real processes is not
established: the one run with it (p99 821 ms against 666 without) had a machine that was busy with other work for 17 s. A viewer's
first seek has no limit.

## Not tried

SNAP would save two round trips, but default Chromium does not offer it. Sending the first request with the offer would save half a
round trip, and needs the router to choose the stripes.

## The rejected designs again

Commit d17ff10 has each behind `BLINDCAST_VARIANT`. `sim peak.toml --set loads.1.play_s=10`, seeds 21-32, in ms:

| Variant | Cold p50 / mean p99 / max | Premiere p50 / mean p99 | Routers' share | Worst stall |
| --- | --- | --- | --- | --- |
| Default | 295 / 576 / 837 | 257 / 517 | 6.8% | 0 |
| `no-offers` | 432 / 842 / 1,397 | 316 / 639 | 7.9% | 0.01% |
| `one-channel` | 377 / 725 / 1,117 | 257 / 537 | 7.0% | 0 |
| `one-holder` | 320 / 608 / 1,251 | 257 / 517 | 6.8% | 0.04% |
| `direct-only` | 295 / 576 / 813 | 257 / 526 | 6.7% | 0 |
| `race-relay` | 277 / 652 / 1,163 | 269 / 546 | 23.0% | 1.7% |
| `router-push` | 295 / 577 / 837 | 257 / 505 | 7.4% | 0.01% |
| `tree-only` | 295 / 578 / 837 | 257 / 526 | 6.6% | 0 |
| 1 MiB packs, 64 MiB quotas | 281 / 565 / 901 | 257 / 511 | 6.6% | 0 |
| 8 MiB packs, 64 MiB quotas | 280 / 561 / 819 | 257 / 510 | 6.7% | 0 |

On `swarm.toml` the mean p99 is 572 ms by default, 598 with `tree-only`, and 549 with `router-push`, which stalls 97%.
`direct-only` still relays after 1.2 s. The adaptive deadline no longer gains anything on this scenario's cold seeks; it is kept for
holders that fail. Racing no longer collapses, because routers refuse optional reads, but it triples their share.

Seeks during heavy repair are in uplink-pacing.md, and the second downlink limit is in downlink-limit.md.

## Seeks over 2 s after a mass closure

`sim navalia.toml` has 2 such seeks in 180,000, down from 11, and the slowest fell from 7.7 to 2.2 s. At 1/40 scale the slowest seeks
after the closure had the paths of a single holder, and ran at the rate of a 10 Mbit/s uplink. Such a holder sends 1.08 MB/s,
so with 0.25 s of set-up no protocol delivers more than 1.9 MB from it in 2 s, and less while it acknowledges its own downloads. Not
relaying duplicates, and giving a seek the whole uplink, are in uplink-pacing.md. The rest needs fewer packs with one replica, which
needs free space: the closure leaves the cluster 97% full.
