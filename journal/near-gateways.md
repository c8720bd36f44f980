# Near gateways

## Problem

A peer chose both routers at random. In `world.toml` most peers therefore had a router on another continent, and a router recruits its own
tabs as caches, so those were abroad too. Regions must come from measurements alone.

## Design

A peer times connections to the routers, up to their challenges. A new viewer cannot wait for that, so it races further routers once its first
two have been silent for 195 ms. That costs up to seven more TLS handshakes, once per viewer, also when the routers are only slow. A peer with
both routers within 65 ms times nothing. Once gateways are near, a router's tabs are its viewers' neighbors, and the choice of caches needs no
regions. One tab in eight keeps any standby, because relayed heartbeats need tabs on both sides of a split (relayed-heartbeats.md).

## Measurements

`sim scenarios/world.toml --seed 31`, p50 / p99 in ms. The second row also has the scene cache (scene-cache.md).

| | Cold | Connected premiere | Unconnected | Seeks over 2 s |
| --- | --- | --- | --- | --- |
| Random routers | 879 / 2,305 | 832 / 3,129 | 1,237 / 5,326 | 90 |
| Near routers | 607 / 2,099 | 683 / 1,207 | 983 / 4,133 | 24 |

Adding the routers' distances to the holders' round trips, alone, in the shortened scenario of warm-audience.md with seeds 32 and 33: the cold
playable p50 fell from 452 and 485 ms to 380 and 376, and stalls from 2.2 and 4.3% to 1.8 and 2.9%. The cold p99 did not move, and the
unconnected p99 rose from 1,359 and 1,560 to 2,505 and 1,787 ms.

## What failed

Cold seeks still exceed 2 s: 8 to 15 of about 1,350 in the whole scenario, with 1.5% stalled. In most traced cases all three holders were abroad,
during the burst and the failover, and the router had no room for a push. Three variants gave such seeks more of the router. Seeks over 2 s, shortened:

| Variant | Without | With |
| --- | --- | --- |
| They do not yield to the premiere | 12, 23 | 15, 12 |
| They are also pushed whole if the budget allows | 12, 23 | 18, 23 |
| They are always pushed whole, and relays skip the reader's slow start | 14 | 36 |

None was kept: an 80 Mbit/s router has nothing left to give. A replica in each region is the likely remedy, and is not measured.

## Limits

- A hot block crosses an ocean once per router, not once per region.
- A viewer that gets lanes from a distant router, before it has moved, keeps them.
