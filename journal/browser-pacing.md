# Pacing a browser's data channels

## Problem

With free CPU, new viewers of the [scaled premiere](region-failover.md#method) were connected after 370 ms and complete after 970, and the tail grew during the burst. Traced
caches were asked for 80 to 100 Mbit/s. Their sessions had measured 140 over TCP, and they paced by that, but Chromium's data channels send about 80. The queue
therefore formed in the browser, where seeks wait behind playback.

## Options

Simulated without the fault, seed 101, p50/p99 in ms:

| Option | New | Connected | Cold p99 |
| --- | --- | --- | --- |
| Before | 968/1,950 | 320/1,087 | 2,094 |
| 28 viewers per cache instead of 48, and a quarter of its uplink | 911/1,925 | 281/1,044 | 1,864 |
| **A browser paces at no more than 9.8 MB/s** | 822/1,563 | 288/1,011 | 1,875 |
| Both, and a seek counts five times | 855/1,608 | 275/1,060 | 1,854 |

My first guess was that a cache fills with viewers who all read at three times the bit rate. Spreading them gained nothing, also in a later pair of runs (1,675 against 1,414).

## Limits

The simulator's limit and this one come from the same measurements of Chromium ([browser-connections.md](browser-connections.md)), which ranged from 7 to 18 MB/s, so the simulated gain is
an upper bound. A faster browser gives up some capacity. Measuring the rate from the channels' buffers would be better.
