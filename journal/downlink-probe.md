# Measuring the downlink with padding

All figures are simulated.

## Problem

A router sent each idle session 44 KB of padding: too little to take a distant session through slow start, 0.7 s of the slowest link, and 62% of the control bytes in a premiere.
A viewer knew nothing of its downlink before its first seek.

## Design

The viewer requests flights of 12 KiB, 24 KiB and so on, one session at a time, and times each from a marker that precedes it. It stops when a flight has taken over two round trips,
or when the next would exceed 2 MB for each second that it saves: 48 KiB at 30 ms, and 192 KiB at 120 ms. A router sends flights only while its uplink has no backlog.

A flight that needs over two round trips at the best rate has filled the link. Only then is the rate a capacity, which limits the bytes in flight and enters the router's forecast. Otherwise it is a lower bound.

Reading BBR's estimate with `TCP_INFO` was not built. It needs code in three drivers and a message to the viewer, and it is the same lower bound.

On `slow-links.toml`, seeds 1 and 2, the first form together with [pushes by cost](push-cost-model.md) lowered the p99 from 4,321 to 2,154 ms. The two were not measured apart.

## What failed

- **A first flight of 14,600 bytes.** With its headers it exceeded the initial window, so it took a round trip and ended the probe. Links of 20 Mbit/s measured 0.5, and routers then pushed a third
  of a seek: late seeks on `mobile.toml` rose from 62 to 110.
- **Treating every measurement as a capacity.** Slices that were slow because of loss made links of 200 Mbit/s look like 2, and the window then withheld idle channels. At 1% loss, 45 seeks were late instead of 10.
