# The baseline on the Internet's network

## Problem

The first harness gave every pair of peers the round trip that the product assumed, and it had no jitter, NAT classes or browser costs
([harness-assumptions.md](harness-assumptions.md)). A redesign of the seek path needs a baseline on a network without those favors, and
evidence that the harness predicts a real browser.

## Baseline

The product is commit f7a573d with one fix, which the new network exposed: the native driver never paired IPv6 candidates.
The build is commit bb4c56a with 1c05175, 17c5198, c4d6466, 679cfa4 and that fix, ebd17b5, backported in this order. The calibration
below also has 8cdc59f.

`blindcast bench scenarios/internet.toml --seed N` ran once per seed on an idle 32-core machine, whose cores were 90 to 94% busy at the peak.
Latencies are p50 / p90 / p99 / max in milliseconds. That reader releases only whole chunks, so playable and whole-segment latency are equal.

| Seed | Cold | Connected premiere | Unconnected premiere | Over 2 s | Stalled | Duplicates | Routers' share | Repair p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 619 / 918 / 1,510 / 3,303 | 701 / 860 / 1,503 / 2,590 | 895 / 1,116 / 5,167 / 5,222 | 20 | 6.4% | 4.1% | 16.7% | 36.4 s |
| 3 | 602 / 900 / 1,798 / 3,421 | 666 / 909 / 1,797 / 1,989 | 846 / 1,078 / 2,964 / 3,290 | 16 | 12.3% | 5.7% | 25.4% | 39.0 s |
| 4 | 615 / 911 / 1,473 / 3,149 | 713 / 854 / 1,106 / 1,206 | 853 / 1,110 / 4,072 / 4,286 | 13 | 8.2% | 4.4% | 19.2% | 36.2 s |

No chunk was lost or unreachable. The lower bounds (`cargo run --example roofline FILE`) are, as p50 / p99:

| Scenario | Whole segment | Playable |
| --- | --- | --- |
| `internet.toml`, cold | 241 / 468 | 131 / 231 |
| `internet.toml`, connected premiere | 211 / 344 | 105 / 158 |
| `internet.toml`, unconnected premiere | 313 / 491 | 207 / 305 |
| `world.toml`, cold | 412 / 1,352 | 188 / 785 |
| `peak.toml`, cold | 205 / 435 | 114 / 209 |

## Calibration

The reference is Chromium on the storefront of f7a573d, over kernel TCP with CUBIC, behind a packet shaper that shares no code with the
harness: 40 seeks per link, 72 tabs, timed until the segment is verified. `calibration.toml` describes the same cluster, with 149 seeks.
All of these runs were on a busy machine.

```sh
blindcast bench scenarios/calibration.toml --set links.1.downlink_mbit_s=20 --set links.1.uplink_mbit_s=5 \
  --set links.1.rtt_ms=60 --set links.1.loss_ratio=0.003    # and the same with sim
```

| Link (down / up in Mbit/s, RTT, loss) | Chromium p50 / p90 | `bench` | `sim` | Located, connected (p50): Chromium | `bench` |
| --- | --- | --- | --- | --- | --- |
| 200 / 30, 30 ms | 1,266 / 1,512 | 723 / 1,098 | 721 / 1,119 | 34, 252 | 32, 282 |
| 50 / 10, 45 ms | 1,429 / 1,583 | 950 / 1,378 | 912 / 1,425 | 51, 322 | 48, 343 |
| 20 / 5, 60 ms, 0.3% | 1,646 / 1,882 | 1,612 / 2,085 | 1,574 / 2,059 | 67, 385 | 66, 407 |

`sim` is within 4% of `bench`. `bench` meets the goal of 15% from Chromium only on the slowest link. The handshakes agree, so the gap
is in the transfer.

The first attempt connected its viewers before the measured period, and gave 569 / 675, 753 / 1,020 and 1,212 / 1,844. A viewer that
is busy from its first moment is slower, so the table's viewers connect at their first seek. The likely cause of both gaps, not proven, is that
reader's downlink window: it follows the measured rate, which the window itself limits. No constant of the harness was fitted to close
the gap. The comparison has to be repeated whenever the fetcher's flow control changes; [calibration.md](calibration.md) has the latest.
