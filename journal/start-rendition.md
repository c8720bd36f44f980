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
