# Figures before the speed work

These are 0.3.0's delivery and repair under the runners that charge [routers' CPU time](router-cpu-model.md) and run the player's
stream. The commits also have the first bug fixes after 0.3.0, and no speed work. Seeds are the first from 101 whose `segment_size_ratio`
is 0.85 to 1.15. "Cold", "connected" and "new" are loads 0, 1 and 2. `R` stands for `--set 'catalog.rendition_mbit_s=[0.55,1.0,2.2]'`.

The tag `baseline-0.3.0` is commit 121f327d, which has these runners, the later bug fixes and no speed work. Compare against it.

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
  the 40,000 tabs, and had 65,417 copies in progress and 400 completed. A chunk counts as lost if the final read fails or no store holds it.
  In smaller runs [only the read fails](#the-lost-chunks-are-failed-reads), and no data is gone.
- In each run of `premiere-30k.toml`, 537 cold seeks from 25 s on are late, which is about all of them.
- The same seeds were not run with free CPU. A slice of the first row [collapses even then](#repeated-prefetches-start-the-collapse).

The remaining seeds are 102 and 105 for `premiere-30k.toml`, 106 for `premiere-full.toml`, and 103, 104 and 107 for `navalia-short.toml`.
Seed 101 of `premiere-full.toml` was skipped at a rounded ratio of 1.15.

## Causes of the collapse, simulated at b7b6c8e7

One run per row, with temporary logging of deletions, failed final reads and the routers' messages. The full size was not run again.
Both scales are `blindcast sim scenarios/premiere-30k.toml --seed 101 --progress --set 'faults=[]'` with a `--set` for each of these values:

| Key | A ninth | A 24th |
| --- | --- | --- |
| `routers.count`, and each `regions.N.router_count` | 4, 1 | 4, 1 |
| `routers.uplink_mbit_s` | 333 | 125 |
| `tabs.count` | 4444 | 1667 |
| `catalog.title_count`, `catalog.owner_count` | 22, 5 | 9, 3 |
| `loads.N.viewer_count` | 194, 667, 2667 | 73, 250, 1000 |
| `loads.0.seeks_per_s` | 5.5 | 2 |
| `title_index` of loads 1 and 2 | 16 | 6 |
| The `routers.cpu_factor` that keeps the load per router | 3 | 8 |

A run takes 35 to 175 s on one to three threads. The ninth is the better model: at a factor of 12, the 24th is saturated before the premiere.

### The lost chunks are failed reads

| Scale and `cpu_factor` | Further values | Lost chunks | Packs that lost their last replica | Replicas deleted |
| --- | --- | --- | --- | --- |
| Ninth, 3 | | 0 of 13,288 | 0 | 0 |
| Ninth, 4.5 | | 10,872 | 0 | 0 |
| 24th, 12 | | All 5,436 | 0 | 0 |
| 24th, 12 | `tabs.quota_mib=10`, `tabs.lifetime.mean_s=600` | All 5,436 | 0 | 1 |
| 24th, 12 | `duration_s=600` | 0 | 5 | 0 |
| 24th, 12 | `duration_s=400`, `tabs.quota_mib=9` | 0 | 1 | 327 |
| 24th, 1 | `duration_s=600` | 0 | 0 | 0 |

- **Each lost chunk belongs to a title that the final read could not open.** No router answers within the reader's 10 s, and the verifier does not
  try again, so all of the title's reads fail at once with `RouterUnreachable` or `Denied(NotOpen)`. In the second row those are 18 of 21 titles. Each
  of their packs was on a running tab, and 97% on three or more. When the read starts after the collapse, it returns every chunk.
- **The full-size counts fit that.** A title has 604 chunks, or 1,504 with `R`: 10,872 and 7,852 are 18 and 13 titles, and 15,040 is 10. Of 16,584,
  11 titles leave 40 chunks that I cannot attribute. The final read covers only the first 10 GB, which is 21 of the 200 titles without `R`.
- **No deletion was wrong.** Each of the 328 left at least three replicas, and about a third came during saturation. The packs that `--progress` shows without a replica, up to 4,653 of 6,810,
  are on tabs that lost their sessions.
- **Repair nearly stops, so churn can take a pack's last replica.** In the first row, one copy completed between 30 and 70 s. Between the fifth and the last
  row, repair's p99 is 229 s against 11 s. The five packs were absent for up to 93 s, at most two in a stripe, and parity restored them. Churn ends with the
  measured period, so the scenario's 40 s understate this risk. A longer collapse could lose data that no archive holds; no run did.

To separate the cases in a report, read `durability.unrecoverable_chunk_count` and `last_replica_loss_count`. `lost_chunk_count` includes failed reads.

### Repeated prefetches start the collapse

While a title has a waiting audience, a seek to a new scene makes the router send a `Prefetch` to every cache of the title. `Lanes::start_scene`
(`crates/core/router/delivery/src/lanes.rs:363`) remembers only the latest scene. Once viewers seek to different segments, as those that run out of buffer do,
each change of segment repeats the broadcast. Its cost is seeks times caches, and control messages precede blocks on the uplink, so more viewers run out of buffer.

"Once" is an experiment in which `start_scene` returns `None` if the title has any scene. `premiere-slice.toml --set routers.cpu_factor=0`:

| Variant | Seed | Failed seeks, of about 7,600 | Over 2 s | Stalled, % | Routers' bytes | Control messages/s |
| --- | --- | --- | --- | --- | --- | --- |
| Unchanged | 5, 6 | 1,458, 1,270 | 2,914, 2,116 | 26, 9.3 | 2.70, 1.43 | 105,687, 69,665 |
| **Once** | 5, 6 | 0, 0 | 11, 13 | 0.00, 0.01 | 0.05, 0.06 | 10,351, 10,158 |
| Unchanged, `routers.uplink_mbit_s=9170` | 5 | 0 | 0 | 0.00 | 0.18 | 10,504 |

A quarter of the slice, with a quarter of the uplink, does not collapse: 3 of its 1,900 seeks are late.

### Resent offers prolong it

Messages per router and second in the ninth at a factor of 3. The premiere's seeks end at 15 s.

| Time in s | Connections accepted | Seeks located | `Prefetch` sent | Signals received |
| --- | --- | --- | --- | --- |
| 32 to 42 | 916 | 333 | 13,547 | 2,076 |
| 52 to 62 | 388 | 372 | 16,744 | 1,943 |
| 72 to 82 | 262 | 69 | 6,676 | 5,259 |
| 92 to 102 | 23 | 5 | 255 | 10,449 |
| 112 to 122 | 0 | 0 | 0 | 11,860 |

After the prefetches, signals alone keep the thread busy. An unanswered offer is sent again through both routers after 0.5, 1 and 2 s
(`crates/core/transfer/src/dialer/channels.rs:505`), which makes seven messages for a handshake that times out at 4 s. Routers forward a signal however long it
has waited. "No resend" is an experiment without those six. I did not measure how many offers arrive after their timeout.

| Ninth, factor of 3 | Saturated until about | Failed seeks, of 3,538 | Over 2 s | Stalled, % | Fewest tabs counted, of 4,444 |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 130 s | 1,611 | 2,231 | 159 | 1,722 |
| No resend | 95 s | 1,652 | 2,241 | 170 | 1,038 |
| Once | 100 s | 138 | 1,158 | 46 | 832 |
| **Both** | 45 s | 22 | 1,050 | 8.6 | 4,302 |

Neither experiment is a fix as it stands. "Once" never starts a second scene, so a fix would remember the recent scenes. Resends carry handshakes over a
router's failure, so a fix would limit them under overload. Even with both, the thread saturates during the burst, and 30% of the seeks are late.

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
