# Four scenarios before and after the fixes

All figures are simulated, by one run of `blindcast sim scenarios/NAME.toml --large-units` with the file's seed. 0.2.0 is a385bc8, and 0.3.0 is 7e6fd27. The
figures of 0.2.0 are from earlier runs, and a dash means that they do not include that one. The checker has become stricter since (0a73b55).

| Scenario | Release | Lost chunks | Repair p99 | Repair bytes | Refused uploads | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `split` | 0.2.0 | 0 | 6.3 s | 1,309 MB | - | - |
| | 0.3.0 | 0 | 6.2 s | 1,312 MB | 0 of 4 | None |
| `lossy` | 0.2.0 | 0 | 57.7 s | 4,768 GB | No uploads | P4: 14 of 4,877 seeks late |
| | 0.3.0 | 0 | 54.1 s | 4,776 GB | No uploads | P4: 2 of 4,877 seeks late, the slowest 2.4 s |
| `night-small` | 0.2.0 | 0 | 1,833 s | 447 GB | 0 of 3 | - (479 packs under-replicated) |
| | 0.3.0 | 0 | 1,879 s | 431 GB | 0 of 3 | P7: 143 packs lack a replica |
| `exodus-small` | 0.2.0 | 0 | Unbounded | 186.8 GB | 0 of 3 | - |
| | 0.3.0 | 0 | Unbounded | 156.4 GB | 3 of 3 | P7: 25,520 packs lack a replica that fits |

All four runs finished. Two further seeds of `lossy` were stopped after a tenth of their duration for lack of time, and have no result.

`exodus-small` refuses its uploads by design: the tabs are full, and one directory archive may not become a pack's only copy. Its seek load's p99 fell from
836 to 681 ms. The archive of `night-small` sends 14.4 GB in both releases.

## Why night-small reports P7

The run ends shortly before the archive has refilled the tabs. Up to 7,614 packs are on no tab, and the archive's 62 Mbit/s are 90% busy while tabs have room.
In the last 60 s those packs fall from 309 to 67, or four of 1.6 MB per second. At the end 36 copies are in progress.

With `duration_s` and the seek load's duration set to 2400 or 2550 instead of 2250, every pack has three replicas, and no promise is violated.

## Why exodus-small reports P7

Three replicas need 277% of the quota, and the checker then counts every under-replicated pack that fits into any tab's free space. One gap of a pack's length
thus counts all 25,520, although the whole free quota, 8.5 GB, has room for about 2,300.

Repair is running at the end, with 90 copies in progress. Tabs arrived until 60 s earlier, and the free share of the quota fell from 11.2 to 7.4% since. Up to
4.8% are relay-only tabs, which the checker does not count. 11,047 packs are on no tab, and their 40 GB take the archive about 90 minutes. Evictions for them
keep opening gaps for that long.

A variant shows the end of that work. It has almost no ordinary departures, and no arrival after 1,500 s:

```sh
blindcast sim scenarios/exodus-small.toml --large-units --progress --set duration_s=9000 --set faults.0.ratio=0.78 \
    --set tabs.lifetime.mean_s=2400000 --set 'tabs.arrival_curve=[[0,1],[1000,1],[1001,700],[1500,700],[1501,0]]'
```

| Time, s | Packs on no tab | Free quota | Copies in progress |
| --- | --- | --- | --- |
| 1,500 | 9,642 | 8.1% | 251 |
| 1,800 | 9,212 | 2.9% | 128 |
| 3,600 | 5,716 | 0.8% | 18 |
| 5,400 | 2,166 | Under 0.1% | 14 |
| 6,600 | 0 | Under 0.1% | 0 |

The archive restores 1.95 packs of 3.6 MB per second, which is 57 of its 62 Mbit/s. So repair is limited by bandwidth, and the checker's count is right, but its
60 s are too short for this scenario. The checker is unchanged.

The variant still ends with 381 packs that would fit into the last 67 MB of 122 GB. That remainder is a small bug,
[long-pack-blocks-short-copies](bugs/long-pack-blocks-short-copies.md).

## Sweep seed 569

Its stall of 2.78% at 7e6fd27 comes from [premiere-few-caches](bugs/premiere-few-caches.md). Two of a pack's three holders pause just before 16 viewers play into
it. No playback read gets a cache, so the third holder, of 5 Mbit/s, is asked for 181 blocks of this 13-block pack in 4 s. The runs in this file precede that fix.

## The full population

The first 120 s of `navalia.toml`, with its 40,000 tabs, 60,000 departures an hour and the seek load, but without the later premiere, uploads and faults.
The runs are simulated with `--large-units`, and alternate between a385bc8 and 50d96b4. Each took about 6,000 CPU-seconds, so the whole hour was not run.

| Seed | Release | Control messages/s on the busiest router | Repair p50, p99 | Repair bytes per departed byte | Seek p99 | Packs short of a replica at the end |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | 0.2.0 | 14,459 | 11.6, 40.5 s | 1.006 | 593 ms | 0 |
| | 0.3.0 | 14,493 | 10.5, 36.5 s | 1.006 | 572 ms | 0 |
| 6 | 0.2.0 | 14,476 | 12.0, 43.1 s | 1.006 | 598 ms | 0 |
| | 0.3.0 | 14,449 | 10.8, 38.0 s | 1.006 | 592 ms | 0 |
| 7 | 0.2.0 | 13,958 | 11.2, 39.6 s | 1.004 | 575 ms | 4 |
| | 0.3.0 | 14,043 | 10.3, 36.1 s | 1.005 | 562 ms | 1 |

No run lost a chunk or had a seek over 2 s. The added challenges neither flood the routers nor slow repair. The one pack of seed 7 breaks P7, and was not traced.

## Fuzzing

`fuzz/run 120` ran all 18 targets near aa70630, each for 120 s under a limit of 1 GiB, without a failure. The least exercised, `layout`, had 85,649 inputs, and
`router-sessions` had 576,384.

At bc3770c, `message`, `metadata` and the new `tab-session` ran for 300 s without a failure. `tab-session` had 913,146 inputs. Its messages arrive on the router's
connection, and none on a data channel.
