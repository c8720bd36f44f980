# Repair after a mass closure

## Problem

When 10% of the tabs close, 0.16% of the packs have no replica, 2.5% have one, and the rest of the cluster is too small for
three replicas of everything. Repair that was stable before collapsed in this state. The runs are `navalia.toml` at 1/80 scale
with one seed, in which about 55 copies per second keep up.

## Steps

| Version | Copies/s after the closure | Packs with no replica, after the closure and 340 s later | Finding |
| --- | --- | --- | --- |
| First | about 55 | 82, then 123 (at 210 s) | The preload ignored the space that fast tabs reserve, so relay-only tabs reconstructed, for minutes each |
| Reserve honored; weak pairs first; longer timeouts | 11, falling to 3 | 97, 297 | All reconstructions started at once, and copies from 10 Mbit/s holders took every slot |
| Rows at bulk priority, from fast holders, with fresh sources; slots grow while idle | 35 | 89, 92 | Stable, but rows starved and timed out |
| One reconstruction per 50 tabs; slow copies take no slot | 50 | 86, 76 | Copies recover; a reconstruction takes 40-100 s |
| Rows at playback priority again | 45 | 80, 46 | Most reconstructions take 30 s |

The changes in one row were measured together. The limit is now one per 40 tabs. At full scale the 5,400 packs without a replica
100 s after the closure fell to 240 in 400 s, and no reconstruction failed.

Fixing the first fault made the run worse, which was the useful surprise: reconstruction reads 76 packs to save one, so doing
all of it at once is minutes of the whole cluster's spare uplink, during which further packs lose their last replica.

## Weak pairs first

In a deep backlog, packs lose their second replica while they wait. Copying the last one took a median of 2 s from a 100 Mbit/s
holder, 7 s from 30 Mbit/s and 51 s from 10 Mbit/s. Once third replicas wait over a minute, packs with a slow holder therefore go
first, and copies from a lone slow holder then became too rare to list. The cost is throughput, because those copies are slower.

## Still open

- Seeks suffer: 16 of 100,020 took over 2 s at full scale, the first of them 14 s into the closure.
- At 15% the same population loses data. Reconstruction does not prefer the stripes with the most losses.

## The whole hour

A 2,000 s version of `navalia.toml` (a859b5f; closure at 1,100 s) ended with no lost chunk, but only because loss was counted after
the final read: 60 s after the end, 22 packs were still being reconstructed. Parity restored 11,397 packs, 340 per hour before the
closure, and 16 of 100,020 seeks took over 2 s. The whole hour (8c47080, counted the same way) ended with 160 chunks lost. The cause
is not known: the report does not say whether their stripes had failed or their reconstruction was still waiting for space.
