# Measuring paths

## Problem

The fetcher took a peer's round trip as the mean of the two peers' round trips to their routers, which was the test network's own formula. In
Chromium behind real access links it is their sum. The fetcher then took slow start for a slow downlink, and limited itself: a seek took 1,290 ms
instead of 526.

## Design

An echo measures each channel's round trip when it opens. Before that, the dialer scales the round trip through the routers by the ratio that this
peer's earlier channels had. The rate is a weighted sum over deliveries. Until a delivery is slower than the earlier ones, the prediction lets it double in each
round trip. One probe timeout replaces the endgame, the starvation requests and the silence count.

All figures are simulated, one run each. Cells are p50 / p99 in ms. "Burst" is `swarm.toml` within 2 s, "loss" is `repair.toml` without churn and
with 1.2% loss per link, and "slow" the same with 20 Mbit/s downlinks. These rows used the fluid network model.

| Variant | `repair.toml` | Burst (stalled) | Loss | Slow (duplicates) |
| --- | --- | --- | --- | --- |
| The old fetcher, whose formula is exact here | 372 / 630 | 614 / 1,130 (2.9%) | 709 / 1,350 | 646 / 1,096 (1%) |
| Measured rates, and a window from the highest rate so far, always on | 402 / 766 | 692 / 1,630 (9.6%) | 731 / 2,144 | 605 / 1,058 (0%) |
| The same without a window | 382 / 693 | 619 / 1,029 (0%) | 647 / 880 | |
| No window, and a prediction that allows for slow start | 379 / 684 | 627 / 1,073 (0%) | 649 / 926 | 688 / 1,225 (19%) |

**My wrong guess** was that a window of 1.75 times the measured rate corrects itself. With packet loss, or caches that wait for their fills, the
rate is low while every channel is needed, and the window withholds them. Allowing for slow start alone cut the routers' share from 8% to 3%.

So the window needs evidence that the downlink is the bottleneck. During a seek the viewer sends both routers an echo every 100 ms, and a queue of 20 ms
at both sets the window. On the frame-level model, "slow" then had 698 / 1,174 with 12% duplicates, since a viewer's first seek has no window. Relayed data delays the
echoes of both sessions too, and one such false window made a seek take 2,275 ms. Each sample without a queue now raises the window by 15%, and the
slowest seek of that run took 1,144 ms.

## Cost

`repair.toml`'s p99 is about 50 ms worse than with the exact formula, and duplicates rose from 2% to 5%.
