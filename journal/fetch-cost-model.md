# One cost for requests, hedges and failover

All figures are simulated. Times are ms, and p99s are means over the seeds.

## Problem

The planner of [fetch-planner.md](fetch-planner.md) had six rules for requesting a unit again, each added for one traced seek. It did not limit first requests on a slow link. Playback read units
of up to 128 KiB, whose progress on a lossy channel was invisible until the deadline had passed.

## Design

Each missing unit has a wait: infinite if it is unrequested or its requests have timed out, and otherwise its earliest forecast. In the order of that wait, each goes to the path of the lowest cost,
if that cost is below the wait. `schedule.rs` describes the cost.

| Old rule | What replaces it |
| --- | --- |
| Lost units, with doubling copies | An infinite wait. Paths that share the silent connection or source are delayed by its silence |
| Faster copies and late copies | The downlink's queue, which is part of a copy's arrival |
| Copies to holders, and copies of silent servers | The shared silence, and a server's pause in a late fetch, which counts three times |

Playback reads units of 32 KiB. `HoldersIfIdle` is gone, and a `Busy` reply removes only a path's optional requests, where it removed a push too.

## Steps

`lossy.toml` with 40 tabs for 60 s, seeds 1 to 4. Cells are p99, seeks over 2 s, and stalls.

| Variant | 1% loss | 200 ms |
| --- | --- | --- |
| The six rules | 2,187; 14; 57% | 2,492; 174; 19% |
| A copy pays the downlink's queue twice, and a margin of a third | 2,452; 23; 37% | 2,848; 52; 5.4% |
| That without the shared silence | 2,651; 25; 39% | 2,770; 56; 5.8% |
| That with a margin of 0.15 instead | 2,430; 21; 38% | 2,472; 56; 5.6% |
| A copy pays the queue once | 2,230; 13; 37% | 2,339; 41; 5.6% |

The rows after the first also have small units for playback, the longer [warm-up](downlink-probe.md) and [two senders](push-cost-model.md), which were not measured apart here.

## What failed

- **No distinction of units that a server has not sent yet.** A slow push then limited its own replacement, because its rate was the downlink's estimate. One seek took 10.6 s beside idle paths.
- **Adding a router's reported backlog to its paths' forecasts.** Late seeks of `busy-router-premiere.toml` rose from 2 to 9 in eight seeds. The backlog includes playback that a seek overtakes.
- **Counting every path's pause in a late fetch.** On a full downlink all paths pause: duplicates of `slow-links.toml` rose from 6 to 13%, and stalls to 4%. It now counts only for servers, and only if the downlink should be idle.
- **Counting a unit's wait at the downlink as silence.** On 1.5 Mbit/s without a probe, 11 to 21% of the blocks arrived twice, whatever a copy paid for the queue. The limit of the test is 10%.
- **Blaming the holder for a silent relay.** In sweep seed 910759 a router tried four relays through partitioned routers before its own session with the first holder, and playback stalled for 1.2%.

## Not built

A holder's uplink is still divided evenly among its channels, and routers still refuse optional reads of hot blocks, because a reported price is stale in a burst.

## Result

The tag `baseline-0.3.0` against 87b057a4, on seeds 21 and 22, which no choice used. The second commit also has the start rendition, range servers and the faster connection of new viewers, so these are not this change's gains alone.

| Scenario | Cold p99 | Playable p99 | Over 2 s | Stalled, worst load | Servers' share |
| --- | --- | --- | --- | --- | --- |
| `internet.toml` | 805, 789 | 581, 512 | 0, 0 | 0.08, 0.16% | 0.128, 0.142 |
| The same with a 1 Gbit/s archive | 612 | 357 | 0 | 0.02% | 0.183 |
| `world.toml` with that archive | 1,260, 1,179 | 918, 840 | 3, 2 | 0.29, 0.16% | 0.171, 0.202 |
| `mobile.toml` | 2,358, 2,220 | 1,468, 1,263 | 63, 46 | 14, 5.8% | 0.92, 0.96 |
| The same with renditions | 928 | 774 | 0 | 0.32% | 1.14 |
| `slow-links.toml` | 2,332 | 1,722 | 36 | 1.05% | 0.50 |

- **`slow-links.toml` is probably worse than with the six rules**, which had 2,044 ms, 20 late seeks and 0.4% on seeds 1 and 2 of an earlier commit. Their duplicates filled the half of the link that one push leaves unused
  ([why](push-cost-model.md#two-senders)).
- **At 1% loss the tail is no better.** Seeds 1 and 2 had 2,180 ms and 10 late seeks, like the six rules. Seeds 11 and 12 had 3,304 and 17, after the last changes.
- **The code is not smaller.** Without tests, `schedule.rs` went from 513 lines and 4 constants to 377 and 5, but all of `fetch` from 2,526 and 27 to 2,541 and 32, with the probe's estimate and range servers' start delay.
  The router's planning of pushes went from 594 and 22 to 699 and 27.

## A third read to a busy standby

The six rules sent a busy standby exactly two optional reads of a hot seek, and a test asserted that. It now allows one or two optional reads among at most three, because its mock also drops the push that shares a refused read's ID,
which the viewer then reads again. With a mock that keeps the push, as routers do, all reads are optional, but there are three. Waiting for each reply after the first refusal did not remove the third. The cause is not traced.
