# Stripe geometry

## Problem

With two stripes of 115 + 5 per two-hour film, parity was 4.5%, and `navalia.toml` at 1/40 scale could not keep up: the
backlog grew to 8% of all packs and repair p50 was 51 s, although 14% of the quota was free.

That space was on new tabs whose downlinks were full (46 of 50 and 177 of 200 Mbit/s). A tab that needs time `T` to fill, with
a mean lifetime `L`, is on average `1 - (1 - exp(-T/L)) L/T` empty. For these links that is 8% of the direct tabs' quota, and the
catalog left 8.0%. Every percent of parity therefore came straight out of the repair margin.

## Options

After 10% of the tabs close, about 0.16% of all packs have no replica at once. Expected failed stripes in 16,150 films, by
binomial sums:

| Code per film | Parity | Failed at p = 0.0016 | At 0.005 | Packs read for one loss |
| --- | --- | --- | --- | --- |
| 2 x (115 + 5) | 4.5% | 0.0017 | 1.1 | 115 |
| 2 x (115 + 4) | 3.6% | 0.053 | 11 | 115 |
| 229 + 7 | 3.2% | 0.0001 | 0.5 | 229 |
| **229 + 3 local + 4 global** | 3.2% | 0.0007 | 1.1 | 76 |
| 229 + 4 local + 3 global | 3.2% | 0.008 | 4.0 | 57 |

The wide Reed-Solomon stripe is the safest, but reads 3.8 GB per lost pack, and a closure loses 6,000 packs. The pyramid code
splits one of its parity rows into local groups. It is safer than the starting geometry, smaller, and a third cheaper to
reconstruct. A stripe with one group is the earlier code, bit for bit.

By itself the change took repair p50 at 1/40 scale from 33 s (600 s run) and 51 s (900 s) to 21 s (700 s), and p99 from 95-125 s to 52 s.

## Short titles

Parity is a few whole packs, so with 16 MiB packs it was 100% of a one-minute title and 10.5% of a ten-minute one. Such titles
now get packs of down to a quarter of the target. They get no shorter because a catalog of only short titles would multiply
the repair message rate by the same factor.

## Parity without an archive

The parity count was a share of the data packs plus 2, which suits independent churn. When a share `f` of the tabs fails at once, each
pack is lost with probability `f^3`, and that overwhelms 2 parity packs even in a stripe of 10: see
[the bug](bugs/stripe-lost-to-few-tabs.md). Each rule below gives the parity of a stripe of `k` data packs. Each cell is 60
simulated runs of `dishonest-half.toml` with `routers.rtt_ms` from 5 to 34.5, which changes only the placement.

| Parity packs | Runs with a loss | Parity over data, in that scenario's tiny titles |
| --- | --- | --- |
| 2, as before | 52 | 35% |
| `2 + k/3`, at most 6 | 5 | 69% |
| `2 + k/2`, at most 6 | 2 | 86% |
| `2 + k`, at most 6 | 2 | 101% |
| **`2 + 2k/3`, at most 7** | 0 | 98% |
| Always 8 (40 runs) | 0 | 141% |

The first choice, `2 + k/2`, was wrong. After unrelated changes had moved the placements, one of the regression test's four lost
seven packs of a stripe. Seven is also the most that leaves a two-hour film as it was. No count makes a loss impossible.

A flat 7 would have made each edit of one pack cost eight. With the rule it costs three, as before. At 4 Mbit/s the rule raises
parity from 25% to 88% of a film of one minute (20 MiB more), from 5% to 9% for ten minutes, and not at all for two hours.
In 11 runs the premiere still stalled for 1 to 2% of its playback. In the one that was examined, all of that was the wait for
packs without a replica, which parity then restored.

The first version applied to every cluster. The catalog of `night-bench.toml`, 12 titles of a minute, then no longer fitted its tabs,
although its two archives restore any lost pack. Routers therefore recommend the rule only while no archive is enrolled. A stripe
keeps its geometry, also when the last archive is retired later. A repair reads the parity count from the saved stripe.

**Only in spare space.** The rule first applied whatever the space. `smoke.toml` with 8 tabs and sweep seeds 523 and 31563 then could not
save their catalogs, and `split.toml`, whose replicas need up to 89% of the quota, would have needed about 93%, against a limit of 94%.

| Option | Result |
| --- | --- |
| Omit the packs only if the upload itself does not fit | Earlier uploads take the space of later ones: up to a third of it |
| Decide from the free space in the upload's context | Concurrent uploads all see an empty cluster |
| Admit them while the catalog stays under half of the space | By calculation, `smoke.toml` with 8 tabs still does not fit |
| **The same, under a third** | It fits. They take at most a ninth of the space, and of a member's quota |
| Delete them when space runs out | The only complete remedy, but it changes saved stripes. Not built |

The catalog's admission decides, so bookings count. A refused uploader plans again without the packs, which costs it one attempt and
the packs that it had built. The durability fixture still names the former geometry: without that, 42 of its tests fail on counts,
quotas and a timeout that derive from 22 packs. The sweep uses the routers' choice.

**What overfull tabs showed.** With six or seven parity packs and unchanged quotas, seeds 27, 523 and 31563 need 155 to 175% of the quota.
0.3.0 breaks P2 and P7 in the first two as well.

- P2 was the eviction of [a second replica for a decoded pack](bugs/parity-finds-no-space.md). It also served decoded parity packs, which make
  nothing readable. Only data packs may cause it now. The evaluator still reports that case.
- P7: no third replica was left, and no pack with one replica fitted any gap. The gaps stay reserved for those packs.
- The late seek of `seeks_to_cached_segments_do_not_wait_for_slowed_holders` does not depend on parity. It occurs with 2 of 20 world seeds at
  two parity packs and 4 of 20 at six, always after the caches were released. Its cause was not traced.

**The bound.** This is the binomial probability that a stripe loses more packs than it has parity, with uniform placement. Placement
that prefers the failing tabs is worse, as in the scenario above.

| Data + parity | `f` = 10% | 20% | 30% | 10 of 22 |
| --- | --- | --- | --- | --- |
| 8 + 2, one minute | 1e-7 | 6e-5 | 0.002 | 0.06 |
| 8 + 7 | Under 1e-15 | 1e-13 | 2e-9 | 2e-5 |
| 77 + 4, ten minutes | 2e-8 | 0.0005 | 0.07 | 0.89 |
| 77 + 7 | 4e-14 | 4e-7 | 0.002 | 0.54 |
| 229 + 7, two hours | 2e-10 | 0.0007 | 0.31 | 1.00 |
| 229 + 16, the format's limit | Under 1e-15 | 3e-11 | 0.0004 | 0.93 |

Local groups make the last two rows slightly worse. A feature film expects to lose 22 packs when 10 of 22 tabs fail, so it would need about 15% parity, five
times today's, out of a repair margin that 4.5% already exhausted. For long titles the remedy is an archive.

## Parity off

At 1/40 scale for 1,000 s, 128 chunks are lost without parity and 6,058 with a 10% closure; with parity, none. At full scale
340 packs per hour lost all replicas (a859b5f), or 5.5 GB. `StripeGeometry::DISABLED` exists for this measurement.
