# Rebalancing sessions

## Problem

A peer chooses its routers at random, and keeps them until they fail. With 20,000 tabs, two restarted routers had 63 and 133 sessions and the
others about 11,000 each. A rolling restart of four real routers left them as the gateways of 159, 81, 0 and 0 tabs. When two of four simulated
routers restarted together, one of the others became the gateway of 228 of 240 tabs.

## Options

Only the last was built. [architecture.md](../docs/contributor/architecture.md#rebalancing) describes it.

| Option | Assessment |
| --- | --- |
| Tabs reconnect at random intervals | Moves sessions forever in a balanced cluster, and takes hours at a harmless rate |
| Send some tabs a degraded view, as a drain does | No new message, but the tab chooses at random: with 12 routers, one move in 10 reaches the empty one, and only as a standby |
| Session counts in heartbeats and views | Changes structures that 0.1.0 decodes |
| Count sessions in the directory, and name the target in a new message | Chosen. Routers exchange nothing new, and a missing session costs about one move |

A move reuses the failover: the tab unregisters, remains counted, and registers at its new gateway. Only idle tabs move, and they get no order
meanwhile, because a coordinator would place an interrupted copy again.

## Wrong guesses

- I expected every case to finish in 300 s. A replaced gateway becomes the standby, so the router with 228 tabs went from 13 to 135 standbys before
  it lost those too, and was not quite done by then. The detour is cheap, at 352 redirects for 336 missing sessions, and it keeps old addresses usable.
- I expected much from keeping the replaced standby open for 5 s. Without that, the simulated percentiles below were identical. With all three
  holders moving during each seek, one of 80 seeks took 276 ms instead of 213.

## Measurements

"Off" is the same build with the redirects left out. Latencies are in ms.

`sim scenarios/rebalancing.toml`, seeds 1 to 3: 600 tabs without churn, and 2 of 6 routers restart. Each router started once, 30 s after the
restart, and stopped once, 166 to 205 s later. No run had a failed seek or a byte of repair.

| Simulated | Off | On |
| --- | --- | --- |
| p99 during the moves | 593, 568, 595 | 423, 424, 418 |
| p99 afterwards | 429, 437, 552 | 424, 424, 426 |

A second simulation had half of `navalia.toml`: 20,000 tabs with churn and a tenth of the quota, and 6 routers, 2 of which restart. A premiere of
3,000 viewers began 25 s into the moves. Gateways went from 33 to 5,065 tabs each to between 3,136 and 3,464, in 174 s. It ran with one seed.

| Simulated | Off | On |
| --- | --- | --- |
| p99 and maximum of 6,039 seeks during the moves | 594, 803 | 584, 745 |
| The same for the premiere | 636, 1,306 | 460, 573 |
| Repaired over departed bytes | 1.0002 | 1.0002 |
| Repair p99 (s) | 4.9 | 5.6 |

`bench scenarios/rebalancing.toml` ran on 6 cores of a busy machine. The restarted routers went from 0 to 93 and 96 tabs with 387 redirects,
and nothing moved in the last 100 s. The p99 was 440 before, 441 during and 434 after the moves. Six alternating runs of the first 140 s, with
seeds 1 to 3, followed. None of the seven had a failed seek or a byte of repair.

| Real processes, during the moves | Off | On |
| --- | --- | --- |
| p50 | 297, 275, 283 | 302, 275, 282 |
| p99 | 437, 434, 414 | 439, 440, 435 |
| Maximum | 452, 461, 457 | 512, 461, 466 |

An earlier pair shared its cores with a load average of several hundred and is not comparable: 249 seeks failed with rebalancing off, and 109 with it on.

## Tabs of 0.1.0

They cannot decode the redirect, close that session and fail over. The gateway takes a close within 5 s of a redirect for a move, or it would repair
all of the tab's packs. Such tabs ignore the target, so they converge more slowly and can pass the mean. After the rolling restart above, which was an
upgrade from `815b2eb`, 240 real tabs of that version reached 61, 63, 63 and 53 in 450 s. There were 295 redirects, no copy, and 1,025 correct downloads.

## Limits

- Viewers are not moved. Their sessions end with the film.
- A router that is far from most tabs stays below the mean, and the others keep trying: one connection per tab after 1, 4, 16 and then every 60 minutes.
  The rule for distance has unit tests only, because both runners give a tab one round trip to all routers.
