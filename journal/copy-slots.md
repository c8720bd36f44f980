# Concurrent copies per tab

[repair-queue.md](repair-queue.md) describes the design that replaced this one.

## Problem

In a nearly full cluster all repair goes to new tabs, so they must fill at their downlink rate, which nobody measures. A fixed
count either idles a 500 Mbit/s tab or makes each copy to a 50 Mbit/s tab take a minute.

## Options

The tab raises its count when a copy is faster than a target rate, and lowers it otherwise. `navalia.toml` at 1/40 scale, 700 s,
one seed; fill rates in Mbit/s of tabs with 50, 200 and 500 Mbit/s downlinks:

| Target rate | Fill rates | Repair p50 | p99 |
| --- | --- | --- | --- |
| 2 MB/s | 46, 175, 74 | 20.7 s | 51.9 s |
| 2 MB/s, at most 0.25 of the sources' uplinks | 43, 148, 136 | 10.3 s | 37.9 s |
| **3 MB/s, at most 0.25** | 42, 142, 153 | 9.5 s | 36.5 s |
| 3 MB/s, at most 0.4 | 46, 166, 76 | 19.5 s | 48.7 s |
| 4 MB/s, at most 0.3 | 43, 141, 149 | 10.4 s | 38.5 s |

With a fixed target the fastest tabs filled slower than the medium ones. Placement gives them the packs whose other holders are
slow, and they took those long copies for a full downlink. One population is thin evidence for the constants, but
uniform populations of 25 and 30 Mbit/s also keep up with them.

## What failed

Raising the count whenever the receive rate was below 75% of its peak (not kept) drove every tab to the maximum as soon as the
sources were the bottleneck. Copies in progress rose from 1,200 to 4,500 on 450 tabs, took over a minute each, and 20 to 40 per
second timed out with their bytes wasted. The slowdown of copies is a congestion signal for the sources too, and must be obeyed.

What was needed is narrower: a copy whose sources sum to under 24 Mbit/s takes no slot and gives no feedback.
