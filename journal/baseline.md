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

## Against aa26716

The same method, p50 / p99 / max in milliseconds. Neither stalled.

| Seed | Commit | Cold | Premiere | Router share |
| --- | --- | --- | --- | --- |
| 2 | baseline | 305 / 626 / 823 | 360 / 605 / 610 | 8.0% |
| 2 | aa26716 | 299 / 557 / 823 | 278 / 696 / 824 | 6.5% |
| 3 | baseline | 294 / 622 / 1,001 | 284 / 497 / 610 | 8.9% |
| 3 | aa26716 | 291 / 561 / 818 | 244 / 431 / 761 | 7.1% |
| 4 | baseline | 306 / 702 / 959 | 304 / 583 / 650 | 7.5% |
| 4 | aa26716 | 298 / 599 / 1,222 | 249 / 500 / 555 | 6.4% |

Cold p99 gains 60-100 ms. Seed 2's premiere p99 is 90 ms worse than the baseline's, in this run and in the published one, and I have not
found out why. The same machine repeated `repair.toml` (p99 769, 732 and 776) and `faults.toml` (588, 551 and 586, with one seek of
1,909 ms), without a violation.
