# The rendition in which a seek starts

## Problem

Release 0.3.0 started a seek in the rendition that its estimate of the downlink allowed, so renditions shortened no p99 on good links. A first seek assumed
3 Mbit/s, and moving up took two segments, 4.2 s, even at 200 Mbit/s. Phones had a `quality_ratio` of 0.35 ([baseline](baseline-seek-and-repair.md), which also
defines the rows below).

[The architecture](../docs/contributor/architecture.md#choosing-a-rendition) has the rules that replaced it. All renditions of a segment share a pack, so the second
rendition needs no other holders, and a lost pack leaves no other rendition to fall back to.

## Why a seek could stay small

In a prototype, one seek on a lossy link had not moved up after 15 s. That seek was not traced, but the old estimate had a state that it could not leave. It was
the best of three reads, and every seek discarded what had been retained. Playback reads leave the routers unused while they meet their deadlines, so on a lossy link they
ran at the rate of its data channels, 0.5 to 1.5 Mbit/s. Small segments met every deadline, and no later read showed more.

Now a read that meets its deadline never lowers the estimate, and moves it toward the measured downlink. One read every 10 s has a short deadline while a better
rendition seems too large. `moves_up_after_a_slow_start_although_its_channels_stay_slow` has the case.

## Steps

Simulated, one run each on seed 1, which everything here was tuned on. Each row adds to the one above, and a dash was not run.

| Step | internet: p99, full quality p90 | feature-4k: the same, quality | mobile: p99, quality, stalls | slow-links: late seeks, quality, stalls |
| --- | --- | --- | --- | --- |
| 0.3.0, on three other seeds | 734 to 845, 4,180 | 629 to 1,471, ∞, 0.66 | 1,396 to 1,852, 0.35, 0.6% | 61 to 83, 0.59, 0.6% |
| A small start. The next segment may play while it arrives, and is judged by the mean | 616, 2,372 | 246, 2,201, 0.82 | 1,062, 0.45, 0.2% | 56, 0.70, 1.5% |
| The next read overlaps by a round trip's bytes. Only a read's lateness weighs against the link | - | 242, 2,196, 0.85 | 1,110, 0.50, 0.5% | 18, 0.77, 1.2% |
| Deadlines of a third of the lead. No abandonment for a stall within the decoder's margin | 708, 6,119 | 240, 2,195, 0.83 | 1,076, 0.52, 0.4% | 15, 0.78, 1.3% |
| Lower samples blend geometrically, and timely reads approach the downlink | 704, 6,115 | 250, 2,192, 0.85 | 1,058, 0.52, 0.5% | 16, 0.83, 1.5% |
| Routers' pushes by cost and the downlink probe, which are other changes | 699, 2,580 | 251, 4,157, 0.82 | 1,186, 0.45, 0.4% | 9, 0.85, 0.5% |
| The second read waits for the seek and gets 1 s. Handshakes do not count as transfer. Relief of busy routers | 518, 2,184 | 246, 2,175, 0.84 | 1,198, 0.51, 0.4% | 11, 0.85, 0.4% |
| Stepping down from a backlog of 200 ms, not 400 | 522, 2,181 | - | - | - |
| Routers never decline a push of up to 400 KB | 302, 2,172 | - | - | - |

The last row is not what was adopted. A limit in bytes overloads a very slow router, so [the exemption](push-cost-model.md) is by share of the title.

## Results

Simulated on the seeds 4101 / 4102 / 4103 of the baseline, which nothing was tuned on, together with [the new scheduler](fetch-cost-model.md) shortly before it was merged.
`bench` was not run, and is usually about 10% higher.

| Row | Cold p99 | Target | Over 2 s | Full quality p90 | `quality_ratio` | Stalled, % | Servers' bytes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `internet-renditions` | 350 / 326 / 305 | 400 | 0 | 2,179 / 2,177 / 2,176 | 0.91 / 0.91 / 0.90 | 0.00 | 0.08 |
| `world-renditions` | 593 / 558 / 590 | 750 | 0 | 2,291 / 2,290 / 2,331 | 0.56 / 0.57 / 0.57 | 0.00 | 0.12 to 0.14 |
| `mobile-renditions` | **1,035** / 945 / **1,039** | 1,000 | 0 | 2,550 / 2,563 / 2,649 | 0.56 / 0.56 / 0.54 | 0.32 / 0.56 / 0.53 | 1.12 to 1.18 |
| `slow-links` | **2,306 / 2,211 / 2,113** | 1,700 | **21 / 20 / 15** | 2,816 / 3,002 / 8,307 | 0.88 / 0.87 / 0.87 | 0.70 / 0.67 / 0.57 | 0.49 to 0.55 |
| `feature-4k` | 263 / 242 / 342 | 400 | 0 | 2,172 / 2,182 / 2,200 | 0.85 | 0.00 | 0.15 to 0.19 |

- **The bounds.** A small first segment limits the ratio to 0.57 in 4 s of playback, 0.91 in 20 s, and 0.86 in `feature-4k`'s 14 s. Full quality comes 2 s after the first
  frame at best. On 1.5 Mbit/s the densest small segments, 240 KB, need 1.5 s with their round trips.
- **The costs.** `internet-renditions` had a ratio of 0.94 and `world-renditions` 0.75, because later seeks started in full quality. Its median time to full quality rose from 0.3 to 2.1 s.
  Servers' share rose from 0.3 to 0.5 on slow links.
- **A ninth of `premiere-30k.toml` with renditions**, seed 101 without faults and before the new scheduler, had a p99 of 949, 646 and 1,407 ms for cold, connected and new viewers, no late seek,
  and ratios of 0.64, 0.89 and 0.86. The cold load plays 6 s, which bounds its ratio at 0.70. The full size was not run.

In Chromium, `compare_cdn.py --ladder --seeks-only` got only four seeks per link, and twelve at 200 Mbit/s, at a load average of 50 to 130: eleven runs shared a machine, and their
encoding took most of the time. These medians show directions only. [Slow links](slow-link-seeks.md) have their own entry.

| Link | Blindcast / CDN, ms | Ratio | Target | Slowest full quality | Rebuffered seeks |
| --- | --- | --- | --- | --- | --- |
| 200:30:30:0 | 151 / 229 | **0.66** | 0.5 | 1,995 at p90 | 0 / 0 |
| 50:10:45:0 | 190 / 274 | **0.69** | 0.5 | 2,524 | 0 / 0 |
| The same, `--cdn-start-lowest` | 155 / 151 | 1.03 | | 2,455 | 0 / 0 |
| 20:5:60:0.3 | 237 / 696 | 0.34 | 0.5 | 2,565 | 0 / 0 |
| 20:5:120:2 | 387 / 753 | 0.51 | 0.8 | 3,021 | 0 / 0 |
| 4:1:60:0 | 621 / 739 | **0.84** | 0.8 | 6,577 | 2 / 0 |
| The same, `--queue-ms 200` | 878 / 801 | **1.10** | 0.8 | 5,991 | 2 / 0 |

At 200 Mbit/s the reply took 34 ms, the first slice about 100, the segment 120, and the frame 30 more. One round trip to a router, one to a holder and the decoder bound that at about 95.

## What failed

- **Reading the second segment during the seek.** The old rule started it once a quarter had arrived and the rest seemed short. On 1.5 Mbit/s that raised the
  median from 1,698 to 1,904 ms. With the downlink probe it also chose the second rendition before any read had measured anything, which was the regression in the sixth row.
- **A deadline of a third of the lead for the second segment.** New channels need 650 to 800 ms, so routers relayed 30 to 60 Mbit/s of second segments in `internet`,
  spent their budget, and declined the seeks' pushes. With half of a segment's duration it is 3 to 11 Mbit/s.
- **Counting slow start from TCP's initial window.** A first read of 150 KB on 4 Mbit/s then measured 11. From 64 KB it measures 5 to 6. That is still too much,
  but a segment of 1.5 times the link's rate plays without a stall if it has 2 s of lead, and its own sample corrects the estimate. A link of 4 Mbit/s and one of 20 with
  loss take about the same number of round trips for a small read, so an estimate that is never too high keeps phones small.
- **Abandoning a late read by its mean rate.** Relays start only near the deadline, so the mean predicted stalls that did not come. The rate now counts from the deadline.
- **A harmonic mean for lower samples.** One small read that waited 0.5 s for a handshake took an estimate from 200 to 10 Mbit/s.
- **Stepping down sooner** did not shorten `internet`'s tail. That tail is a backlog of two or three seconds' duration on one router, after another has paused.

## Not built

- **Replacing the first segment during playback.** A decoder skips the replacement of a segment that it has started, so it needs a restart, which freezes the picture. Only
  a stopped playhead gets one. Full quality thus cannot come before the first segment's end: 2 s after the first frame in the runners, and 1 s on average in a browser.
- **Mean bit rates in the metadata.** Stored films lack them. The stream instead averages its segments' lengths over their tracks' peaks.
