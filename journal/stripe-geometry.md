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

## Parity off

At 1/40 scale for 1,000 s, 128 chunks are lost without parity and 6,058 with a 10% closure; with parity, none. At full scale
340 packs per hour lost all replicas (a859b5f), or 5.5 GB. `StripeGeometry::DISABLED` exists for this measurement.
