# Figures before the speed work

These are 0.3.0's delivery and repair under the runners that charge [routers' CPU time](router-cpu-model.md) and run the player's
stream. The commits also have the first bug fixes after 0.3.0, and no speed work. Seeds are the first from 101 whose `segment_size_ratio`
is 0.85 to 1.15. "Cold", "connected" and "new" are loads 0, 1 and 2. `R` stands for `--set 'catalog.rendition_mbit_s=[0.55,1.0,2.2]'`.

## Premieres, simulated at 16fa30a9

`blindcast sim scenarios/FILE --seed N` with the stated arguments. **No row has three seeds**: a run takes 9 to 14 minutes on 5 to 12 cores.
Every run collapses. A core thread is 100% busy, and over 1% of each load's seeks fail, so every p99 is infinite.

| File and arguments | Seed | Late, %: cold, connected, new | Failed seeks | Stalled, %: cold, connected, new | `quality_ratio` | Servers' bytes | Lost chunks |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `premiere-full.toml --set loads.1.viewer_count=30000 --set loads.2.viewer_count=15000` | 102 | 67, 86, 97 | 37,395 of 45,713 | 55, 132, 163 | 0.60 | 2.47 | 0 |
| The same | 105 | 73, 85, 96 | 37,291 of 45,679 | 52, 126, 139 | 0.63 | 2.36 | 0 |
| `premiere-30k.toml` | 101 | 77, 53, 84 | 21,420 of 31,777 | 79, 236, 223 | 0.34 | 1.45 | 10,872 |
| `premiere-30k.toml --set 'faults=[]'` | 101 | 77, 53, 84 | 21,315 of 31,777 | 76, 228, 221 | 0.35 | 1.75 | 7,852 |
| `premiere-30k.toml R` | 101 | 68, 33, 44 | 11,836 of 31,777 | 33, 188, 193 | 0.29 | 0.41 | 15,040 |
| The same, `--set loads.1.viewer_count=12000 --set loads.2.viewer_count=48000` | 101 | 76, 57, 77 | 41,638 of 61,777 | 49, 230, 234 | 0.12 | 1.01 | 16,584 |
| `navalia-short.toml` | 103 | No result: stopped after 880 s on 18 threads, at 163 of 210 s | | | | | |

- Every finished run breaks P4 and P7, and those of `premiere-30k.toml` also P2.
- **The collapse outlasts the settling period.** In a second run of the third row, 60 s after the measured period, the routers counted 10,859 of
  the 40,000 tabs, and had 65,417 copies in progress and 400 completed. A chunk counts as lost if the final read fails or no store holds it;
  I did not separate the two causes.
- In each run of `premiere-30k.toml`, 537 cold seeks from 25 s on are late, which is about all of them.
- The same seeds were not run with free CPU. A slice of the first row [collapses even then](router-cpu-model.md#against-the-prototype).

The remaining seeds are 102 and 105 for `premiere-30k.toml`, 106 for `premiere-full.toml`, and 103, 104 and 107 for `navalia-short.toml`.
Seed 101 of `premiere-full.toml` was skipped at a rounded ratio of 1.15.

## `internet.toml` on real processes, at 2311ba47

`blindcast bench scenarios/internet.toml --seed N`, on an otherwise idle 32-core EPYC VM, which [peaked at 87 to 92%](bench-cpu.md). No
run has a late seek or breaks a promise. Latencies are p50/p99 in ms.

| Seed | Cold | Cold, playable p99 | Connected | New | Worst stall | Servers' bytes | Core thread | 0.3.0's runner, p99: cold, connected, new |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 101 | 407/897 | 646 | 257/603 | 856/1,331 | 0.45% | 0.13 | 0.21 | 894, 699, 1,335 |
| 103 | 360/788 | 580 | 273/585 | 817/1,294 | 0.00% | 0.13 | 0.22 | 788, 574, 1,317 |
| 111 | 351/738 | 579 | 226/550 | 769/1,129 | 0.00% | 0.14 | 0.19 | 786, 634, 1,184 |

## Seeks, simulated at 16fa30a9

Only the first of these rows was also run on real processes. The values are for the seeds 101, 103 and 111, and for load 0 except in the
last two columns, which cover the whole run. No seek failed and nothing was lost.

| File and arguments | p99 in ms | Playable p99 | Over 2 s | Stalled, % | `quality_ratio` | Servers' bytes |
| --- | --- | --- | --- | --- | --- | --- |
| `internet.toml` | 807, 763, 735 | 630, 565, 537 | 0 | 0.19, 0.01, 0.00 | 1 | 0.13 |
| `internet.toml --set storage.archive_mbit_s=1000` | 787, 777, 739 | 598, 561, 560 | 0 | 0.06, 0.00, 0.01 | 1 | 0.13 |
| `world.toml --set storage.archive_mbit_s=1000` | 1,334, 1,236, 1,232 | 971, 855, 913 | 0 | 0.92, 0.13, 0.15 | 1 | 0.17 to 0.18 |
| `world.toml R --set tabs.quota_mib=32` | 1,304, 1,205, 1,273 | 1,002, 935, 1,026 | 0 | 0.08, 0.00, 0.02 | 0.82 to 0.83 | 0.16 to 0.17 |
| `mobile.toml R --set tabs.quota_mib=96 --set loads.0.buffer_s=30` | 1,737, 1,389, 1,903 | 1,505, 990, 1,536 | 5, 0, 5 | 0.63, 0.59, 0.81 | 0.36 to 0.39 | 0.96 to 1.09 |
| `slow-links.toml` | 4,242, 4,535, 4,269 | 3,970, 4,374, 4,084 | 68, 81, 81 | 0.64, 0.64, 0.82 | 0.57 to 0.61 | 0.32 to 0.34 |
| `feature-4k.toml` | 720, 937, 1,132 | 451, 890, 714 | 0 | 0.01, 0.00, 0.00 | 0.65 to 0.66 | 0.13 |

`full_quality_p90_ms` is infinite in every row with renditions. `internet.toml` with renditions and 400 cold viewers was not run.
