# Figures of wire version 1

These were measured on commit f7a573d or earlier, and stood in the manual. Wire version 2 replaced what they measure: the repair scheduler, the
fetcher, the seek path, the player, the native SCTP and the ingest. They are a baseline, and do not describe the current code. The manual keeps the commands.

## Durability

### Small clusters

| Run | Chunks lost | Repair over departed bytes | Repair p50, p99 |
| --- | --- | --- | --- |
| `blindcast bench scenarios/repair.toml`, worst of seeds 3-5 | 0 | 1.04 | 4.1 s, 15.3 s |
| `blindcast sim scenarios/repair.toml`, mean of seeds 11-58 | 0 | 1.03 | 2.5 s, 11.2 s |
| `blindcast bench scenarios/faults.toml`, worst of seeds 4-6 | 0 | 1.69 | 0.7 s, 12.0 s |
| `blindcast sim scenarios/faults.toml`, mean of seeds 1-16 | 0 | 1.69 | 0.6 s, 6.0 s |

The `bench` rows are real processes, side by side on a 32-core AMD EPYC. The ratio of `faults.toml` includes the second and third
replicas of its uploads. With no churn, a killed, wiped, paused or partitioned router causes no copy in 8 simulated seeds each,
nor on real processes.

### Full scale

The remaining figures are simulated, with the repair scheduler of commit f7a573d and earlier. Full scale is 40,000 tabs, 60 TB, 3.8 million packs and 117 million chunks, with no archive node and
no returning tab. Each column is one run of `blindcast sim`. Seek figures of the first are in Performance.

| | `navalia.toml` | Seed 6, shortened | Parity off, shortened | `navalia-3x.toml` |
| --- | --- | --- | --- | --- |
| Commit | e1f2969 | 7845c69 | e1f2969 | 59b3caf |
| Duration; time at which 10% close | 3,600 s; 2,700 s | 1,400 s; 500 s | 600 s; 400 s | 300 s; never |
| Lost chunks | 0 | 0 | 201,342 (103 GB) | 0 of 351 million |
| Orphans, early acknowledgements, duplicate sets | 0 | 0 | 0 | 0 |
| Repair over departed bytes; share through routers | 1.01; 0.02% | 1.05; 0.04% | 0.79; 0.07% | 1.00; 0.01% |
| Repair p99 before the closure | 17.8 s | 22.7 s | 23.1 s | 18.4 s |
| Control messages per second on the busiest router | 5,449 | 5,765 | 5,586 | 16,852 |
| Packs that lost their last replica; the most at once | 10,197; 5,303 | 8,397; 4,833 | 6,382; 6,368 | 47; 7 |
| Their time without a replica, p50 and maximum | 91 s, 410 s | 98 s, 395 s | | 14 s, 30 s |
| Most absent packs in one stripe, which always survives 5 | 5 | 5 | | 1 |
| Packs with fewer than 3 replicas at the end | 825,712 | 501,787 | 770,413 | 0 |
| Seeks over 2 s; the slowest | 2; 2.2 s | 0; 1.9 s | 0; 1.9 s | 0; 1.4 s |

After the closure the catalog needs 97 to 98% of the remaining quota, and new tabs take minutes to fill. Up to a fifth of the packs therefore
still lack a third replica at the end, which the checker reports as a violation of P7. With three times the population, the premiere's
p99 is 584 ms, but playback stalls for 2.4% of the time and the routers send 10.3% of the viewers' bytes.

### Limits

These runs use 1/40 of the tabs and titles and 3 routers for 1,000 s, with seed 2 and any closure at 300 s. "Lost" chunks have no replica
60 s after the end. Parity can still restore those that are not unrecoverable.

| Change | Lost chunks of 2.9 million | Unrecoverable | Repair p99 |
| --- | --- | --- | --- |
| None | 0 | 0 | 32 s |
| 10% close at once | 0 | 0 | backlog |
| 15% close at once | 16,036 | 0 | |
| 20% close at once | 45,712 | 5,854 | |
| 30% close, with a 1 Gbit/s archive node | 0 | 0 | |
| 30% close, and return after 2 minutes | 0 | 0 | |
| 15% close over 500 s | 0 | 0 | |
| 20% close over 500 s, seeds 2 to 6 | 0 to 20,384 | 0 | |
| Half of the departing tabs return, after a mean of 5 minutes | 0 | 0 | 33 s |
| All uplinks 25 Mbit/s; 20 Mbit/s | 0 | 0 | 42 s; backlog |
| All uplinks 15 Mbit/s | 998 | 0 | backlog |

Without an archive node, this population therefore tolerates the sudden loss of 10% of its tabs but not of 15%, and a gradual
loss of 15% but not of 20%. Beyond that the catalog no longer fits, and reconstruction waits for space.

The share of absent packs after the 10% closure, 0.0017, is fitted to the stripes that lacked 2, 3, 4 and 5 packs at once in
`navalia.toml`: 940, 121, 10 and 1. For steady churn and a 15% closure it is taken from the most packs absent at once.

## Beside libtorrent

`blindcast bench scenarios/swarm.toml --seed N` and libtorrent 2.1.1 ran alternately on one idle 32-core AMD EPYC: 500 viewers seek to
one 1 MB segment within 10 s, on 40/200 Mbit/s links with a 40 ms round trip.

| Seed | Blindcast p50, p99, max (ms) | libtorrent p50, p99, max (ms) | Ratio of p99 |
| --- | --- | --- | --- |
| 2 | 409, 559, 749 | 164, 1,229, 1,984 | 0.45 |
| 3 | 409, 547, 653 | 164, 1,528, 2,082 | 0.36 |
| 4 | 414, 545, 566 | 164, 1,110, 2,198 | 0.49 |

Neither stalled. Blindcast's tail is under half of libtorrent's, but its median is 2.5 times as long. libtorrent had 6 seeders with 30
viewers each, 128 KiB pieces, no churn, and TCP connections that were open before the seek, through a proxy that models no slow start.
Blindcast opens WebRTC connections after the seek. libtorrent ran at half speed with its times halved, so that CPU time does not count
against it; Blindcast ran in real time. The libtorrent driver is not part of this repository.

## Browsers

Chromium 156 on a 32-core AMD EPYC that other jobs kept saturated (load average 35 to 120), so the
times are pessimistic.

`npm run benchmark:endurance`, unshaped loopback:

| Run | Failures | Peer connections | Page memory by quarter of the run |
| --- | --- | --- | --- |
| 1,000 seeks in a 360p, 0.6 Mbit/s film on 48 tabs | 0 | 2,667 | 119, 114, 124, 130 MiB |
| 2,016 repairs into a hidden tab | 0 | 841 | 65, 71, 75, 75 MiB |

| 921 seeks outside the buffer | p50 | p99 | max |
| --- | --- | --- | --- |
| Seek to verified segment | 56 ms | 216 ms | 337 ms |
| Seek to first frame | 112 ms | 383 ms | 634 ms |

`npm run benchmark:tab`, a hidden tab on unshaped loopback, range of three runs. CPU is that of all
browser processes. Memory is the page's renderer; the rest of the browser adds 250 MiB.

| Phase | Throughput | CPU | Memory |
| --- | --- | --- | --- |
| Copying from two tabs | 15 to 29 MB/s | 64 to 80 ms per MB | 77 to 94 MiB |
| Serving one download | 7 to 17 MB/s | 84 to 113 ms per MB | 82 to 131 MiB |
| Idle afterwards | | 0.01 to 0.02 cores | 76 to 113 MiB |

Median seek latency of Chromium and native viewers in one run of `peak.toml` at a quarter of its
size, without its fault, at a load average of 20 to 37. Chromium made 30 or 31 cold seeks and 8
premiere seeks per link class; the slowest took 702 ms. Each page had its title open and its offers
prepared, as native viewers do; the player's first play also opens a new session.

| Viewer's link | Cold seek, Chromium / native | Premiere, Chromium / native |
| --- | --- | --- |
| 500 Mbit/s, 20 ms | 253 / 233 ms (1.09) | 242 / 212 ms (1.14) |
| 200 Mbit/s, 30 ms | 308 / 288 ms (1.07) | 291 / 272 ms (1.07) |
| 50 Mbit/s, 45 ms, lossy | 440 / 431 ms (1.02) | 537 / 487 ms (1.10) |
| 100 Mbit/s, 45 ms, relay only | 367 / 387 ms (0.95) | 346 / 363 ms (0.95) |

With seeds 3 and 4 the worst ratios were 1.10 and 1.15.
A browser loses more than a native viewer when cores are scarce: on saturated machines the premiere's
ratio was 1.4 to 1.7 on the two fast links.

## Commands

`crates/apps/cli/benches/time-commands.sh target/release/blindcast 60`, on 3 routers and 12 tabs over loopback, with stores in memory. The
machine is a 32-core AMD EPYC that other work kept saturated (load average about 50), so the times are pessimistic. One run, in seconds:

| Command | 60 min, 3.4 GB | CPU time | Peak RSS |
| --- | --- | --- | --- |
| `upload` | 48 | 57 | 218 MiB |
| `upload --raw` | 42 | 47 | 200 MiB |
| `upload` of a saved film | 2.8 | 1.8 | 22 MiB |
| `grant`, `list`, `status`, `delete` | 0.06 to 0.08 | | 19 MiB |
| `seek` | 0.13 | 0.1 | 28 MiB |
| `download` to `.mp4` | 12 | 27 | 174 MiB |
| `download` to `.mkv` | 17 | 29 | 159 MiB |
| `download` of a raw file | 54 | 28 | 137 MiB |

Uploading has the rates for 10 GB. The RSS is that of the largest process;
ffmpeg runs beside `blindcast` when it writes a film.

## Uploads and downloads

| Command | Upload | Peak RSS | Download | Peak RSS |
| --- | --- | --- | --- | --- |
| `measure-transfer 10 1 100`, one run | 82 Mbit/s | 215 MiB | 79 Mbit/s | 118 MiB |
| `measure-transfer 10 2` | 398 and 422 MB/s | 239 MiB | 958 and 839 MB/s | 160 MiB |

The stores were in memory, on 22 cores of an AMD EPYC, which were mostly idle for the unshaped runs. The unshaped rates depend on free cores: with 50 or more other
runnable threads, uploads reached 86 to 242 MB/s. The uploader needs about 10 s of CPU time per gigabyte.

Packet loss limits the rate, because an upload uses at most 16 data channels: in simulation, 0.5% loss at 40 ms RTT leaves
25 Mbit/s of a 100 Mbit/s link.

## Misbehaving clients

One run each of the two benchmarks in `crates/apps/cli/tests/abuse.rs`, on a loaded 32-core machine. The second used the test build.

| The address | Seek p50, max | Routers' peak RSS | Version 0.1.0 |
| --- | --- | --- | --- |
| Is idle | 75, 115 ms | 32 MiB | 82, 104 ms |
| Sends messages one byte at a time | 78, 113 ms | 31 MiB | 84, 140 ms |
| Sends 100 MB messages | 83, 116 ms | 31 MiB | 2 of 6 seeks over 2 s |
| Floods the holders with offers | 137, 231 ms | 74 MiB | 4 of 4 late or failed |
| Floods the relay with seeks | 103, 235 ms | 404 MiB | 3 of 4 |
| Does so and never reads | 90, 106 ms | 565 MiB | 4 of 4 |
| Floods ticket checks | 79, 115 ms | 36 MiB | 4 of 4 |
| Floods locate requests | 89, 176 ms | 70 MiB | 4 of 4 |
| Reconnects in a loop | 85, 156 ms | 30 MiB | 85, 103 ms |
| Floods HTTP requests | 75, 102 ms | 29 MiB | 96, 360 ms |

| The viewers | Seek p50, max | Tabs' peak RSS | Without those limits |
| --- | --- | --- | --- |
| Keep idle channels | 248, 288 ms | 13 MiB | No late seek |
| Reconnect in a loop | 266, 371 ms | 13 MiB | No late seek |
| Read continuously with seek priority | 185, 582 ms | 138 MiB | 4 of 4 seeks over 2 s |
| Do so with the priority of cache fills | 149, 563 ms | 138 MiB | 4 of 4 late or failed |
| Send reads without waiting for data | 187, 501 ms | 138 MiB | All three tabs exceeded 1 GiB |

## Routers

### The catalog

Two real routers with Navalia's index (16,150 titles, 4,005,200 packs, 116 million chunk IDs) and no tabs. One run, on loopback, on
a 32-core AMD EPYC under other load, with the files in memory:

```sh
cargo build --release --bins --examples
target/release/examples/full_index --directory /dev/shm     # needs 17 GB
```

| Figure | Value |
| --- | --- |
| Catalog file | 8.2 GiB |
| Peak RSS, without tabs or viewers | 397 MiB |
| Ready from an empty disk | 41 s |
| Operator command | 13 ms |
| Pack lookup | 7 µs |
| Revision lookup, cached and uncached | 1 µs and 3 ms |

A starting router also verifies the whole file. The restart times on this page do not include that.

The transfer to an empty router is about 6 GB, so it takes under 5 minutes only above 160 Mbit/s. It is not paced, and shares the
leader's uplink with viewers.

The same index with `--router-count 3 --tab-count 10000 --duration-s 20` needs 25 GB. Each router then has its nominal share of the tabs, which
hold four times as many packs, so three routers order all of Navalia's repair. One run on that machine, under heavy other load:

| Figure, for the busiest or last router | Value |
| --- | --- |
| Copies per second, all routers | 4,600 |
| Messages per second | 8,000 |
| Cores, and `router-core` | 0.31 and 0.14 |
| Missing replicas at the start and end | 15,000 and 31,000 |
| Peak RSS | 635 MiB |
| Ready after a restart of all routers, and repair running again | 1.4 s and 15 s |
| Ready after one router's restart under churn | 8.0 s, of which 6.3 s to receive the directory |

### Churn and a premiere

Twelve routers, each on a 3-core AMD EPYC virtual machine, with 4 million packs and 40,000 tabs on six 8-core machines. The tabs have
real sessions and answer challenges, but complete each copy after a delay and move no pack. The viewers send real requests and offers,
but read no block. There is no TLS, and the catalog has 7.8 million chunk IDs (1.3 GiB). Every machine runs:

```sh
full_index --directory /var/tmp --segment-count 240 --router-count 12 --tab-count 40000 --viewer-count 15000 \
  --churn-factors 1,3,6,10,15 --duration-s 20 --machines "$hosts" --machine-index "$index" --router-machines 12 --secret "$secret"
```

A second run had no viewers, factors 1, 10, 15, 20, 30 and 10, and periods of 15 s. A row with two values has both runs. Cores and
messages are those of the busiest router; messages are sent and received together.

| Departures, as a multiple of 60,000 an hour | Copies per second | Messages per second | Cores | `router-core` | Missing replicas at the end |
| --- | --- | --- | --- | --- | --- |
| 1 | 4,500; 4,800 | 13,300; 13,700 | 0.35; 0.39 | 0.15; 0.17 | 16,000; 17,000 |
| 1, and 15,000 viewers in 10 s | 5,000 | 16,600 | 0.64, peak 0.91 | 0.35, peak 0.62 | 21,000 |
| 10 | 49,000; 51,000 | 21,900; 23,000 | 0.89; 1.00 | 0.48; 0.59 | 22,000; 24,000 |
| 15 | 78,000; 76,000 | 21,900; 24,200 | 1.02; 1.03 | 0.64; 0.65 | 31,000; 54,000 |
| 20 | 92,000 | 30,700 | 1.09 | 0.70 | 468,000 |
| 30 | 81,000 | 28,700 | 1.09 | 0.76 | 2,094,000 and growing |

Repair keeps up to 15 times the nominal churn, and falls behind at 20. No router was declared dead in any of these periods, and the
backlog drained once the factor was 10 again. Routers answered the premiere's seeks in 5 ms at the median and 19 ms at p99.

| Figure | Both runs |
| --- | --- |
| Peak RSS, with an empty scene cache and revision cache (256 MiB each when full) | 950 and 1,216 MiB |
| Ready after one router's restart under churn, with version 0.1.0 | 3.4 and 2.7 s |
| Repair running again after a restart of all routers, with version 0.1.0 | 21 and 25 s |
| Eleven empty routers catching up at once | 42 and 41 s |

With all 12 routers and 40,000 connecting tabs on 20 shared cores of one machine, the last router was ready 7.1, 2.2 and 2.1 s after a
restart of all, in three runs.

## Throughput and signaling

Release builds on loopback, on a busy 32-core AMD EPYC.

| Quantity | Result | Command (`cargo run --release --example`) |
| --- | --- | --- |
| One data channel, one thread per end | 262-298 MB/s | `throughput` |
| One WebSocket, one thread per end | 848-909 MB/s | `throughput -- --websocket` |
| Offers and answers that a router relays on one core, 5,000 connections, 500-byte descriptions | 38,100-38,300 per second | `signaling` |
| aquatic_ws 0.9.0 under the same load pattern, in alternating runs | 15,600-16,700 per second | |
| Router memory per connection | 21 KiB | `signaling` |

## A router failure

A router failure alone copies no pack. `blindcast bench scenarios/router-failure.toml` has no churn and 2 GB of replicas, and takes the
leader of four routers away for 30 s. With `--set 'faults.0.kind="pause_router"'`, and likewise killed or wiped, `repair.bytes` was 0
in all six runs (seeds 1 and 2).

## A native tab's memory

`VmRSS` in `/proc/PID/status` of an idle tab, from `cargo build --release` on Linux x86-64, with the private part in parentheses.
The rest is code, which processes share and whose mapped size varies with the state of the page cache.

| Program | After joining | 22 s after a 150 MiB upload and download on 4 tabs |
| --- | --- | --- |
| `blindcast-tab` or `blindcast tab` | 9.7 to 11.5 MiB (1.2 to 2.9) | 11.6 to 12.4 MiB (2.6 to 3.3) |

## Seeks

Seek latency runs from the scheduled time of a seek until its video and audio segments are verified. `bench` figures are real
processes on shaped links, with native viewers; `sim` figures are simulated. Unless a row says otherwise, there was no seek error,
wrong byte or lost chunk. Times are in milliseconds.

### Premiere, churn and a router failure

`blindcast bench scenarios/peak.toml --seed N`, at 36c6d56 on one idle 32-core AMD EPYC: 1,000 tabs, 4 routers of which one is paused, 375
premiere viewers and 15 cold seeks per second.

| Seed | Cold p50 | p99 | max | Premiere p50 | p99 | max | Stalled (%) | Routers' share of bytes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 302 | 578 | 744 | 296 | 749 | 820 | 0 | 6.6% |
| 3 | 293 | 549 | 726 | 246 | 489 | 720 | 0 | 7.1% |
| 4 | 299 | 628 | 887 | 253 | 535 | 602 | 0 | 6.3% |

The lower bound for a cold seek is a p50 of 205 and a p99 of 435, without loss, CPU time or other traffic
(`cargo run --example roofline scenarios/peak.toml`). Chromium viewers take longer than native ones; see [Browsers](#browsers).

### Other scenarios

`blindcast bench` on one 32-core AMD EPYC. `faults.toml` and `repair.toml` ran side by side. The last row is
from f1262b8, the first from 3b7508c, and the others from 36c6d56. Each cell lists the worst load of the seeds in order. [A section above](#beside-libtorrent) compares
`swarm.toml` with libtorrent, and [another](#uploads-and-downloads) has the transfer rates.

| Scenario | Seeds | p50 | p99 | max |
| --- | --- | --- | --- | --- |
| `peak.toml --set links.2.loss_ratio=0.005` | 2, 3, 4 | 295, 290, 299 | 686, 687, 714 | 938; 887; 908 |
| `faults.toml` | 4, 5, 6 | 302, 290, 293 | 606, 578, 560 | 720; 782; 1,131 |
| `repair.toml` | 3, 4 | 435, 441 | 705, 762 | 975; 1,002 |
| `repair.toml --set tabs.lifetime.mean_s=1000000` (no churn) | 3, 4, 5 | 389, 388, 390 | 564, 581, 598 | 687; 704; 806 |

### Navalia's population

Each ran once, with 12 routers, a premiere within 10 s and the tabs' full rate of departures.

| | `sim scenarios/navalia.toml` | `bench scenarios/population.toml`, 85 s | The same at a quarter, 150 s |
| --- | --- | --- | --- |
| Commit | e1f2969 | 50a50c0 | 1efcf6f |
| Tabs; premiere viewers | 40,000; 15,000 | 40,000; 15,000 | 10,000; 3,750 |
| Method | simulated; 60 TB | 116 machines; bitrates and link rates divided by 10 | 38 machines; the same rates |
| Faults | paused leader; 10% of the tabs close at once | paused leader | machine faults, below |
| Premiere p50, p99, max | 260, 584, 798 | 378, 940, 1,430 | 326, 744, 916 |
| Cold p50, p99, max | 319, 624, 2,174 | 321, 945, 1,373 | 293, 794, 1,107 |
| Seeks over 2 s | 2 of 194,887, after the closure | 0 of 19,173 | 0 of 5,100 |
| Stalled; routers' share | 0.03%; 8.3% | 0.09%; 9.6% | 0; 7.3% |
| Lost chunks | 0 of 117 million | 0 of 484,443 | 0 of 74,969 |

Dividing the link rates leaves packets and initial windows as they are, so the slowest viewers (5 Mbit/s) set the p99. In the last
run every other link class had a p99 under 490. Both real runs predate the downlink probe. With 500 tabs on one machine, it lowers the
premiere's p99 at these rates from 627-878 to 513-585 ([journal](downlink-limit.md#the-first-seek)).
The 40,000-tab run predates the routers' [separate state-machine
thread](router-load.md): its routers peaked at the one core that they could use, and its busiest machine at 84%.

With 10,000 tabs, a power cut of the leader, a partitioned router, a destroyed tab machine, an empty replacement router and a power
cut of all routers during uploads lost nothing, in one site and in two sites 80 ms apart. In two sites the first three faults hit the
premiere's seeks, whose p99 was 585; in one site they hit its playback.

`population-faults.toml` has 20,000 tab processes, 6 routers and 750 premiere viewers at the same rates. It ran on one idle 32-core machine, as ten
[coordinators](../docs/contributor/testing.md#several-machines) with separate port ranges, and with the routers at the highest scheduling priority. Two routers fail
and 625 tabs close during the premiere. At 36c6d56 its p99 was 773 and the cold p99 832; the slowest seek took 1,375, and nothing stalled. All routers
were later killed during uploads, and nothing was lost. The machine peaked at 100% and the busiest router averaged 0.45 cores. In an earlier run beside other
jobs, the premiere's p99 was 1,755 and 5 of 2,740 seeks took over 2 s.

### Limits

- Beyond its scenario's load a premiere slows down gradually. In simulation, `swarm.toml` with three times the viewers has a p99 of
  0.9 s, and with five times the arrival rate 1.1 s. Relay-only viewers need their whole bitrate from the routers.
- `announce` shortens a premiere's median by about 40%. Where routers are as slow as tabs it lengthens the p99: 785 against 572 in a
  simulated `swarm.toml`.
- Heavy repair slows seeks: `repair.toml` has 1.3 times the p99 of the same run without churn.
- After a mass closure a pack may have one holder, and a 10 Mbit/s holder sends at most 1.9 MB in 2 s.
- A viewer that reads as soon as its title is open has not measured its downlink. At 20 Mbit/s or less that seek can take 400 longer.
- A new client tries five routers in its first 4 s. If all five are silent, it needs longer than that to open a link.
- A cold seek takes about nine round trips. At 80-120 ms its p99 is 1.3 s, and the routers relay as much as they can. With 1-2% loss on most links
  the p99 is 1.6 s and the slowest seek 2.2 s (`bench`, 400 tabs; [journal](downlink-limit.md#a-wrong-rate-confirmed-itself)).
- If half of the routers or more pause during a premiere, single seeks take up to 2.4 s (simulated).
- A large router detects another's failure more slowly: after 400 ms, plus 100 ms per 1,000 sessions, and up to 5 s after recent
  failures.
