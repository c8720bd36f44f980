# Limiting a viewer's bytes in flight

## Problem

On real processes the slowest seeks came from viewers with slow downlinks, and were far slower than in the simulator. A test
scenario isolates that: 80 tabs without churn, and viewers at 500, 50 and 20 Mbit/s who seek 7 times a second for 60 s. The slowest
seeks received 10-40% duplicate bytes.

The existing limit took the highest rate in any 40 ms, and never went below 384 KiB. Slices of 12 channels complete together, so that
rate can be several times the link's. It also limited requested bytes, although a channel in slow start has only a fraction of
those in flight.

## Options

`bench`, one run each, p50 / p99 in ms:

| Limit | 500 Mbit/s | 50 Mbit/s | 20 Mbit/s | Routers' share |
| --- | --- | --- | --- | --- |
| Requested bytes, from the peak rate | 232 / 370 | 407 / 885 | 931 / 1,557 | 4.4% |
| The same in the simulator | 217 / 285 | 380 / 642 | 674 / 1,220 | 4.1% |
| **Modeled bytes in flight, from the rate since the first request, with 35 ms of queue** | 231 / 331 | 413 / 567 | 729 / 1,245 | 2.3% |
| The same with 21 ms of queue | 243 / 399 | 429 / 749 | 808 / 1,603 | 2.4% |

In `sim peak.toml` (12 seeds) the mean p99 fell from 611 to 581 ms and the p50 rose from 286 to 292 ms.

## What failed

- **Learning the limit from caches.** The first viewers of a burst wait for fills, and took that for a slow downlink. Their playback
  then requested a few lanes at a time, each of which waited for its own fill: 27% stalled in the burst test. Only holders now
  establish the limit.
- **Relaying during the handshake when the downlink is the bottleneck** gained 2-5 ms of simulated p99, because the routers have no
  credit left for it. Dropped.

A viewer's first seek still has no limit for its first four round trips. Measuring the downlink from a router at connection time was
not built: a router that is slower than the viewer's link would be mistaken for it.
