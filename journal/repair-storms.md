# Repair storms

[repair-queue.md](repair-queue.md) describes the design that replaced this one.

## Problem

`repair.toml` had only been checked on a few seeds. In `sim`, seeds 11-34, five fell into a storm and one lost data. A storm starts
when departures exceed their mean for some seconds. The backlog grows to 1,200 packs, about one pack in two seconds loses its last
replica, and each reconstruction reads 256 MB ahead of ordinary repair. That takes half of all uplinks and sustains the backlog.
With the new pacer 2 of the 24 seeds lost data, and with shared reconstructions and the other changes of that hour 3 to 7 did.

## Options

Seeds 11-34. A storm is a repair p99 over 40 s.

| Variant | Storms | Seeds with loss | Repair bytes |
| --- | --- | --- | --- |
| At least 8 copy slots | 6 | 5 | 1.13x |
| At least 16 copy slots | 4 | 3 | 1.08x |
| Four times the weight of a tab's fill in placement | 6 | 3 | 1.13x |
| Last-replica copies ahead of playback | 3 | 2 | 1.08x |
| Reconstruction at bulk priority | 2 | 1 | 1.09x |
| That, and 12 slots | 0 | 0 | 1.09x |

These treated symptoms. The trace showed 70 packs with one replica for about 6 s each, although such copies have priority. A pack
usually loses its second replica while its third is being copied. The order was then raised, but its units were already requested at
bulk priority, and starved. Seeds 11-58, with reconstruction at bulk priority and one change left out at a time:

| Variant | Storms | Seeds with loss | Repair bytes | Reconstructed chunks |
| --- | --- | --- | --- | --- |
| All of 66c1180 | 0 | 0 | 1.03x | 13 |
| Without requesting the units again | 0 | 1 | 1.07x | 24 |
| Without 24 MB of slots for short packs | 2 | 2 | 1.05x | 15 |
| Without dropping departed sources | 0 | 0 | 1.04x | 13 |
| With reconstruction at playback priority | 3 | 2 | 1.04x | 16 |

Dropping departed sources gains nothing measurable in the simulator. It is kept because a killed process closes no data channel.
