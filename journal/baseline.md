# The baseline

Commit 1cb915e is the first on which `bench scenarios/peak.toml` ran to the end, with its fault, on the whole path from upload to
seek. Some of the end-to-end tests were added shortly after it. It has 6 lanes filled by the routers, a fixed relay deadline and up
to 8 channels per cold seek.

Its first run was on a machine that other work kept fully busy: all seeks p50 318, p99 672 and max 1,081 ms; premiere 375, 624 and
689 ms; 43.7% stalled; routers sent 25% of the bytes.

## Against 8c47080

Alternating runs of `bench scenarios/peak.toml --seed N` on an idle 32-core AMD EPYC, in milliseconds:

| Seed | Commit | Cold p50 / p99 / max | Premiere p50 / p99 / max | Router share | CPU seconds |
| --- | --- | --- | --- | --- | --- |
| 2 | baseline | 305 / 658 / 826 | 346 / 582 / 645 | 7.7% | 1,415 |
| 2 | 8c47080 | 296 / 608 / 946 | 279 / 668 / 697 | 7.1% | 1,703 |
| 3 | baseline | 296 / 608 / 817 | 283 / 505 / 670 | 8.3% | 1,420 |
| 3 | 8c47080 | 293 / 570 / 886 | 247 / 449 / 662 | 7.4% | 1,692 |
| 4 | baseline | 308 / 725 / 1,000 | 314 / 550 / 612 | 7.8% | 1,593 |
| 4 | 8c47080 | 306 / 689 / 1,215 | 261 / 477 / 538 | 6.8% | 1,788 |

Neither stalled, so the baseline's first stall figure came from the busy machine. The gain on this scenario is small: about 40 ms of
cold p99 and 50 ms of premiere p50, for 12-20% more CPU, a worse cold maximum, and one worse premiere p99. The baseline's SCTP also
recovered from loss up to a third faster than Chromium's, which flatters it. Most later work went into `swarm.toml`, failover and
scale, where the baseline collapses in the simulator (hot-content.md).

The published `peak.toml` figures are from aa26716.
