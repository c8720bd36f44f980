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
