# The second hop of cold blocks

All figures are simulated, in the slices of [the count](router-uplink-bytes.md). **Nothing here was adopted.**

## Problem

A cold block that a router relays goes from a holder to one of its two routers, from there to one of the viewer's, and then to the viewer. That costs two uplinks. In the sixth of `premiere-30k.toml`, routers sent
cold viewers 14 to 16% of their bytes, and each other 11 to 13% in cold blocks.

One hop suffices only if the viewer and a holder share a router. Three holders have six sessions, mostly in other regions, so by arithmetic over half of the seeks have none. A router of 400 Mbit/s or more also reads
through all six sessions at any load, even if one is its own. Only that part can be saved by choosing paths.

## Options

The slices' routers are below that rate, so these runs forced the rule of fast ones. The short sixth, seed 2:

| Option | Cold blocks between routers, % of all bytes | Cold p50 / p90 / p99, ms | Stalls without UDP, connected and new |
| --- | --- | --- | --- |
| **Unchanged** | 11.2 | 618 / 1,089 / 1,531 | 9.9, 6.8% |
| A: a router's own holder is not read through its other router while that has over 100 ms of backlog | 10.5 | 608 / 1,071 / 1,515 | 11.3, 7.3% |
| A, and each path's forecast starts after its router's backlog | 10.2 | 609 / 1,111 / 1,514 | 8.8, 5.9% |
| A and B: a router with a holder of its own reserves every path through a busy router until that one's relay deadline | 9.1 | 607 / 1,085 / 1,504 | 8.0, 5.4% |

| B alone, without and with it | Seed | p99 of cold / connected / new viewers | Stalls without UDP |
| --- | --- | --- | --- |
| The short sixth | 3 | 1,149 / 869 / 1,876, and 1,204 / 876 / 1,900 | 17 and 27%, and 19 and 24% |
| | 4 | 1,368 / 874 / 2,429, and 1,330 / 864 / 2,238 | 24 and 22%, and 20 and 18% |
| `internet.toml`, cold | 31, 32, 33 | 649, 661, 616, and 659, 641, 610 | |
| The short quarter, cold | 21, 22 | 586, 785, and 591, 795 | |

B frees at most 2% of the uplinks and may lower those stalls by a tenth, but moves no latency beyond the noise. Its test also failed: a router still read all of a seek through busy routers, and I did not find out whether it had a holder
of its own. The code is in b815136f.

### Turns on the links between routers

Overdue connections take turns, so a link that carries the reads of a hundred viewers has the share of one. I took that for the cause of failed seeks in `archive-burst.toml` at 100 Mbit/s, and let each overdue request of such a link send a message
per turn. In three seeds the median fell from 36, 21 and 38 s to 23, 23 and 22 s, but 10 seeks failed instead of 5. The cause was the [timeout of a queued read](bugs/relay-burst-fails-seeks.md). The turns were not tried again after that fix.

### Rejected by arithmetic

| Option | Why not |
| --- | --- |
| The viewer connects to the holder's router | Three round trips and slow start over the long path, where the routers' link is warm. That is no sooner than a data channel |
| The holder connects to the viewer's router | The same |
| Every tab keeps a session with every router | Six times the sessions and pings |

What would work is to relay fewer cold bytes, or to place a pack's replicas in different regions, so that more viewers have a near holder.
