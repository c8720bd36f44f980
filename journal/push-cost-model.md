# The length of a push, and archives in seeks

All figures are simulated. Times are ms, and p99s are means over the seeds.

## Problem

A router chose between no push, a start and the whole seek by four thresholds ([egress-scheduling.md](egress-scheduling.md)). Beyond 100 ms of backlog it pushed
nothing to a viewer whose channels were in time. That caused nearly all of the slowest starts of `internet.toml`. An archive joined a seek only if the holders had under 80 Mbit/s.

## Design

The router forecasts its senders and the viewer's channels with the fetcher's own `Forecast`, and evaluates every length of the push:

```
cost = 6 * playable time^2 + completion time^2 + bytes * price
price = relay deadline^2 / mean length of a seek / (1 - backlog / 600 ms)
```

An archive joins a seek if the time that its uplink saves exceeds 25 ms plus the seeks that are queued for it. Each router queues against its part of 70% of that uplink.

## Results

The first form, which priced a byte per MB, with [the first form of the downlink probe](downlink-probe.md):

| Scenario, seeds | Measure | Before | After |
| --- | --- | --- | --- |
| `internet.toml`, 1 to 4 | Cold p99; playable p99 | 755; 564 | 738; 426 |
| | New viewers' playable p50; p99 | 657; 1,098 | 388; 958 |
| | Connected viewers' p99; worst load's stalls | 579; 0.01% | 636; 0.07% |
| The same with a 1 Gbit/s archive, 1 and 2 | Cold p50; p99; servers' share | 385; 735; 0.135 | 246; 610; 0.184 |
| `world.toml` with that archive, 1 and 2 | Cold p99; servers' share | 1,281; 0.178 | 1,146; 0.212 |
| | Connected viewers' p99 | 848 | 1,023 |
| `busy-router-premiere.toml`, 1 to 16 | Seeks over 2 s; stalls | 10; 3.7% | 1; 1.3% |

One parameter changed at a time, on the same seeds:

| Variant | Cold p99 | Playable p99 | New viewers' playable p99 | Busy router: late; stalls |
| --- | --- | --- | --- | --- |
| Chosen | 738 | 426 | 958 | 1; 1.3% |
| The price diverges at 1 s | 744 | 439 | 754 | 10; 4.6% |
| Half the price | 745 | 467 | 998 | 1; 1.3% |
| A weight of 15 for the start | 750 | 432 | 980 | 1; 1.3% |
| Only the first frame is due early | 744 | 479 | 940 | 1; 1.3% |
| One initial window instead of three | 760 | 465 | 923 | 2; 1.3% |

## What failed

- **Never declining a start.** The row that diverges at 1 s is close to that. It helps new viewers, and stalls those without a channel. So only a small rendition is always pushed.
- **A price per MB.** A router of 10 Mbit/s with seeks of 130 KB then pushed until viewers without a channel were late. The price is now relative to the mean seek.
  That in turn priced a small rendition like a whole segment where all seeks start small, hence the exemption.

## Two senders

Fast routers pushed alone. A second session doubles the first window, and one loss then blocks only half of the seek. Seeds 1 and 2, with an early form of [the scheduler](fetch-cost-model.md):

| Scenario | One sender: p99; late; stalls | Two |
| --- | --- | --- |
| `mobile.toml` | 2,567; 76; 8.2% | 1,897; 8; 4.8% |
| `slow-links.toml` | 2,128; 47; 0.2% | 1,847; 2; 1.1% |

The standby now shares a push if the viewer's round trip is 1.5 times the nearest holder's. **A full, slow downlink is exempt, although the simulator favors two senders there.** In its traces a
session's BBR keeps the half rate that it measured beside another flow, so one push leaves half of 1.5 Mbit/s unused. But two senders stall that link for 5%, and in Chromium three flows in its 9 KB queue lost
a fifth of their packets, while one ran at the link's rate.
