# `internet.toml` on real processes, after the speed work

`blindcast bench scenarios/internet.toml --seed N`, alternating the tag `baseline-0.3.0` and commit 4307774d on an otherwise idle 32-core EPYC VM. The scenario has no renditions and no
archive. Nothing was tuned on these seeds, and no run was repeated or left out. Times are ms, and each cell has the seeds 301 / 302 / 303.

| Load | Figure | `baseline-0.3.0` | 4307774d |
| --- | --- | --- | --- |
| Cold, about 1,390 seeks | p50 | 375 / 363 / 352 | 373 / 343 / 367 |
| | p99 | 800 / 733 / 730 | 866 / 698 / 730 |
| | Playable p99 | 617 / 571 / 574 | 593 / 388 / 371 |
| | Stalled, % | 0.02 / 0.04 / 0.01 | 0.25 / 0.09 / 0.06 |
| Connected premiere viewers, 250 | p50 | 283 / 229 / 236 | 330 / 219 / 239 |
| | p99 | 633 / 485 / 514 | 976 / 502 / 485 |
| | Playable p99 | 424 / 383 / 434 | 602 / 389 / 459 |
| | Stalled, % | 0.00 / 0.00 / 0.00 | 0.08 / 0.00 / 0.01 |
| New premiere viewers, 125 | p50 | 780 / 686 / 734 | 771 / 511 / 607 |
| | p99 | 1,238 / 1,099 / 1,215 | 1,418 / 1,072 / 930 |
| | Playable p99 | 1,121 / 982 / 1,030 | 879 / 483 / 609 |
| | Stalled, % | 0.00 / 0.00 / 0.00 | 0.15 / 0.01 / 0.00 |
| All | Slowest seek | 1,299 / 1,124 / 1,216 | 1,489 / 1,213 / 1,055 |
| | `server.viewer_bytes_ratio` | 0.12 / 0.13 / 0.12 | 0.14 / 0.14 / 0.13 |
| | `router.max_core_busy_ratio` | 0.21 / 0.20 / 0.19 | 0.16 / 0.16 / 0.16 |
| Machine | Peak CPU use, % | 93 / 90 / 90 | 92 / 88 / 92 |
| | Seconds that its CPUs waited for the host | 22 / 27 / 21 | **188** / 23 / 25 |

No run had a seek over 2 s, a failed seek, a wrong read, a lost chunk or a violation.

- **The whole segment's cold p99 has not measurably changed.** Its target of 700 is met in one seed of three.
- **Playback can start sooner.** The cold playable p99 meets its target of 400 in two seeds, and that of new viewers fell by 22 to 51%.
- **Seed 301 is worse in every load's p99.** In that run the VM waited eight times as long for its host, and the runner's schedule lagged by 15 ms at p99, against 5 to 10. That is the
  likely cause, but it was not confirmed by another run.
- **Cold viewers stall more** in all three seeds, though far below 1%, and servers send about a tenth more.

## At 617a82c0

The same method on the same kind of VM, with the seeds 401 / 402 / 403, which nothing was tuned on. No run was repeated or left out. The later commit c410ff4c, by which playback prefers an edge
to a router, is not included; these scenarios have no edges.

| Load | Figure | `baseline-0.3.0` | 617a82c0 |
| --- | --- | --- | --- |
| Cold, 1,314 / 1,372 / 1,288 seeks | p50 | 363 / 373 / 370 | 338 / 354 / 357 |
| | p99 | 779 / 923 / 763 | 721 / 759 / 772 |
| | Playable p99 | 585 / 683 / 613 | 410 / 350 / 475 |
| | Slowest | 1,407 / 1,364 / 1,119 | 919 / 987 / 945 |
| | Stalled, % | 0.03 / 0.06 / 0.02 | 0.03 / 0.02 / 0.00 |
| Connected premiere viewers, 250 | p50 | 245 / 294 / 245 | 230 / 277 / 265 |
| | p99 | 636 / 650 / 572 | 524 / **819** / **631** |
| | Playable p99 | 534 / 432 / 432 | 444 / **819** / **484** |
| | Slowest | 667 / 900 / 661 | 585 / 906 / 918 |
| | Stalled, % | 0.02 / 0.01 / 0.00 | **0.24 / 0.65 / 0.24** |
| New premiere viewers, 125 | p50 | 704 / 934 / 788 | 565 / 719 / 680 |
| | p99 | 1,180 / 1,428 / 1,176 | 1,013 / 1,116 / 1,124 |
| | Playable p99 | 1,062 / 1,209 / 1,168 | 769 / 939 / 800 |
| | Slowest | 1,205 / 1,439 / 1,427 | 1,015 / 1,137 / 1,158 |
| | Stalled, % | 0.04 / 0.00 / 0.00 | **0.09 / 0.38 / 0.10** |
| All | `server.viewer_bytes_ratio` | 0.12 / 0.14 / 0.13 | 0.14 / 0.16 / 0.14 |
| | `router.max_core_busy_ratio` | 0.22 / 0.22 / 0.20 | 0.16 / 0.16 / 0.18 |
| Machine | Peak CPU use, % | 90 / 94 / 89 | 89 / 89 / 91 |
| | Lag of the runner's schedule, p99 | 11 / 13 / 5 | 9 / 7 / 11 |
| | Seconds that its CPUs waited for the host | 101 / 12 / 131 | 80 / 12 / 122 |

The third figures of the last row include the runs of `slow-links.toml` below. No run had a seek over 2 s, a failed or unreachable seek, a wrong read, a lost chunk or a violation.

- **The worst load's p99 fell by 14, 22 and 4%**, and all three values are below the baseline's range. Its target of 900 is missed in every seed.
- **The cold p99 misses 700 in every seed**, and its median of 759 is only just below the baseline's range. The playable p99 fell by 23 to 49%, and meets 400 in one seed.
- **Connected viewers are worse in two seeds of three.** Their p99 is the third slowest of 250 seeks, so it is noisy.
- **Both premiere loads stall more in every seed**, up to 0.65%. At 4307774d, with other seeds, they stalled for at most 0.15%. The cause was not traced. The host does not explain it, because the worst seed waited least.

### `slow-links.toml`

Each commit ran the three seeds at once, started 4 s apart, so the commits did not alternate and the runs shared the CPU.

| Figure, of 530 / 621 / 611 seeks | `baseline-0.3.0` | 617a82c0 |
| --- | --- | --- |
| p50 | 906 / 889 / 951 | 541 / 550 / 558 |
| p99 | 8,402 / 7,032 / 7,360 | 1,538 / 1,513 / 1,506 |
| Playable p99 | 8,016 / 6,082 / 6,871 | 1,482 / 956 / 946 |
| Slowest | 11,148 / 9,192 / 12,984 | **3,467** / 1,967 / 1,993 |
| Over 2 s | 131 / 134 / 135 | **2** / 0 / 0 |
| Stalled, % | 6.17 / 5.35 / 7.00 | **1.39 / 1.24 / 1.10** |
| `quality_ratio` | 0.49 / 0.47 / 0.49 | 0.82 / 0.83 / 0.83 |
| `server.viewer_bytes_ratio` | 0.70 / 0.56 / 0.74 | 0.67 / 0.62 / 0.63 |
| Violations, all of P4 | 132 / 135 / 136 | 3 / 1 / 1 |
| The machine's peak CPU use, % | 89 / 88 / 89 | 92 / 92 / 92 |
| Lag of the runner's schedule, p99 | 10 / 12 / 10 | 6 / 9 / 7 |

No seek failed or was unreachable, no read was wrong, and no chunk was lost.

- **The [simulated p99](downlink-load.md) of 1.6 s is confirmed**, and meets the target of 1,700.
- **The simulated stalls are not: every run breaks P4.** `sim` had 0.11% stalls, no late seek, a `quality_ratio` of 0.91 and a servers' share of 0.38. The baseline is also
  [better in `sim`](baseline-seek-and-repair.md), with a p99 of about 4,400, 0.6% stalls and a share of 0.33. The runners therefore probably differ on these links, but the shared CPU was not ruled out.
  Run one seed alone first, and compare `by_link` with that of `sim`.

## At 18596123

The same method with the seeds 501 / 502 / 503, which nothing was tuned on. The measured commit also had the change of 065c179c. No run was repeated or left out.

| Load | Figure | `baseline-0.3.0` | 18596123 |
| --- | --- | --- | --- |
| Cold, 1,303 / 1,360 / 1,330 seeks | p50 | 389 / 362 / 347 | 366 / 348 / 334 |
| | p99 | 806 / 769 / 756 | 762 / 741 / 720 |
| | Playable p99 | 620 / 588 / 562 | 401 / 387 / 372 |
| | Stalled, % | 0.34 / 0.00 / 0.00 | 0.01 / 0.02 / 0.01 |
| Connected premiere viewers | p50 | 237 / 246 / 255 | 245 / 246 / 263 |
| | p99 | 472 / 532 / 595 | **533 / 556 / 706** |
| | Playable p99 | 409 / 462 / 436 | **533 / 500 / 483** |
| | Stalled, % | 0.16 / 0.00 / 0.00 | 0.32 / 0.09 / 0.01 |
| New premiere viewers | p50 | 747 / 693 / 855 | 591 / 561 / 676 |
| | p99 | 1,170 / 1,222 / 1,599 | 1,024 / 950 / 1,086 |
| | Playable p99 | 1,062 / 1,096 / 1,321 | 759 / 710 / 882 |
| | Stalled, % | 0.21 / 0.00 / 0.00 | 0.14 / 0.08 / 0.01 |
| All | Slowest | 1,383 / 1,335 / 1,630 | 1,080 / 1,037 / 1,147 |
| Machine | Peak CPU use, % | 92 / 95 / 95 | 85 / 91 / 82 |
| | Seconds that its CPUs waited for the host | 47 / 2 / 90 | 50 / 47 / 70 |

No seek was late or failed, no read was wrong, and no chunk was lost. The first 50 s of waiting include the three runs of `slow-links.toml`, which are [in its entry](slow-link-stalls.md#on-real-processes).

- **The stalls depend on the seed in both versions.** They are those of [viewers without UDP](slow-link-stalls.md#the-stalls-of-internettoml).
- **Connected viewers are still slower in every seed.** In a run of 2844bc40 with seed 402, the 12 slowest took 820 to 1,035 ms. Each had its first slice by 175 ms, a router with a backlog of
  370 to 990 ms, and at most two copied units. `sim` shows such a seek only with a downlink that drops packets. The likely cause, which was not traced: a lane loses its last packets and waits for
  SCTP's timer, the routers refuse the copy, and no other lane may take the unit until 300 ms after a deadline that grows with the backlog.
