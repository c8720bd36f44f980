# What fills a router's uplink

All figures are simulated. Times are in ms, and triples are cold / connected / new viewers.

## Problem

[On 140 machines](where-the-time-goes-on-real-machines.md) the routers' uplinks were full while their threads were a third busy. Nobody had counted their bytes by message, and no premiere had had a feature film's header:
`sim` leaves the metadata and the initialization data empty, and `bench` has only the timeline. A temporary patch of `sim` counted every frame that a router sent. It gave each title a header of 21 kB, which
is computed from the [format](../docs/contributor/formats.md#media) for two hours, and not measured on a film: 7.2 kB of timeline, 10.8 kB for the layout of a reordered video track, and 3 kB of other fields.

| Slice | What it is |
| --- | --- |
| The quarter | `population-silent-faults.toml` with a quarter of the tabs, titles and loads, on all 12 routers at 25 Mbit/s and `cpu_factor = 4`, with 20 s of playback and no uploads. Control messages have ten times their real share |
| The sixth | `premiere-30k.toml` likewise, at 167 Mbit/s and `cpu_factor = 6`, with 12 s of playback. Blocks have their real rates |

Both overstate what a router sends whatever its audience, such as pings and the fills of its cache. Runs other than the first ended 2 s after the measured period. The *short* versions also end that period with the burst, so their stalls are incomplete.

## The count

Seed 1, in the 10 s of the burst. "After" includes the other changes of this release to seeks and premieres. The uplinks stay full, because pushes take whatever is freed.

| % of the routers' bytes | The quarter | After | The sixth | After | `premiere-slice.toml` |
| --- | --- | --- | --- | --- | --- |
| Blocks to viewers without UDP, who are 3 to 5% | 21 | 32 | 32 | 37 | 68 |
| Blocks to other viewers, mostly pushes | 9 | 17 | 26 | 29 | 11 |
| Blocks to other routers ([second hop](second-hop.md)) | 8 | 8 | 16 | 16 | 3 |
| Blocks to tabs | 5 | 4 | 6 | 6 | 5 |
| Headers | 15.5 | 13.6 | 10.5 | 5.1 | 5.8 |
| `Located` | 16.8 | 7.2 | 2.9 | 1.5 | 4.2 |
| TCP, TLS and WebSocket framing of control messages, of which over a quarter are pings | 10.6 | 8.9 | 2.3 | 2.1 | 1.3 |
| `Welcome` | 3.7 | 0.5 | 0.6 | under 0.4 | under 0.1 |
| The directory's batches, which include repair | 4.6 | 2.4 | 0.5 | 0.5 | under 0.1 |
| Offers and answers | 2.0 | 1.9 | 1.3 | 1.4 | 0.8 |

| kB to one viewer with UDP, before and after | Header | Replies and chunk trees | Answers | Padding | Other control | Blocks |
| --- | --- | --- | --- | --- | --- | --- |
| The quarter: a cold seek and its playback | | 7.2, 6.8 | 0.6, 0.5 | 2.2, 3.6 | 5.1, 2.1 | 83, 115 |
| Connected | | 15.7, 6.4 | 0.1, 0 | 0, 0.4 | 2.8, 1.1 | 2, 3 |
| New | 39, 35 | 10.9, 4.6 | 1.7, 1.8 | 0.4, 1.2 | 5.7, 4.6 | 12, 29 |
| The sixth: cold | | 8.4, 8.3 | 3.5, 3.5 | 3.8, 3.9 | 5.2, 3.6 | 3,400, 3,400 |
| Connected | 3.7, 2.9 | 17.2, 9.7 | 0.5, 0.5 | 2.7, 2.4 | 3.4, 2.3 | 13, 25 |
| New | 49, 24 | 12.4, 7.4 | 1.7, 1.9 | 0.3, 0.3 | 6.5, 5.2 | 56, 66 |

I first cut the largest rows. That ended most stalls, but hardly moved the p99. **The mean over the burst had hidden the cause of the tail:** nearly all of the slowest seeks started within 1.3 s of the leader's pause.
In that time `Welcome` was 19% of the bytes, framing 16% and batches 13%, and requests waited half a second for them.

## Changes

1. **No proof that the viewer can compute.** A reply for eight segments had 16 whole proofs. Consecutive leaves determine all nodes between them, so it now has the first segment's proofs, and for the last one only the siblings to
   its right. The viewer restores the others and verifies each as before. A pack is named only where it changes. The reply has 2.4 kB instead of 7.9.
2. **One header.** A viewer asks one router for it, and the other once that is late or refuses. A router with over 100 ms of backlog sends no header of over 8 KiB before the hello, because every raced router would.
3. **A failure in 29 bytes.** `ViewUpdate` has no addresses. A `Welcome` has 321 bytes with the simulator's short URLs, and more with real ones.
4. **No voluntary move during a failover.** The view that reports a failure also brings new round trips, by which thousands of unaffected tabs chose a better standby at once. Such a view now postpones moves, as a lost session does.
   In the 1.6 s after the pause, routers started 2,249 sessions instead of 6,984.

| The quarter, seeds 11, 12, 13 | Cold p99 | Connected p99 | New p99 | Late | Connected viewers without UDP stall, % |
| --- | --- | --- | --- | --- | --- |
| Before | 1,162, 966, 1,439 | 1,348, 1,123, 1,182 | 1,968, 1,583, 1,548 | 17, 3, 2 | 7.1, 10.6, 8.0 |
| 1 alone | 1,027, 1,028, 1,220 | 1,093, 972, 1,045 | 1,843, 1,491, 1,398 | 9, 1, 0 | 0.5, 2.7, 1.0 |
| 2 alone | 1,185, 998, 1,289 | 1,258, 949, 1,079 | 1,995, 1,479, 1,673 | 14, 2, 8 | 3.6, 6.9, 3.8 |
| 1 and 2 | 877, 1,102, 1,168 | 996, 908, 1,005 | 1,707, 1,377, 1,659 | 4, 1, 2 | 0.2, 1.9, 0.3 |
| Short: 1 and 2 | 1,161, 1,186, 1,320 | 979, 884, 1,013 | 1,531, 1,382, 1,602 | 1, 0, 3 | |
| Short: also 3 | 799, 804, 1,000 | 830, 656, 760 | 1,226, 1,200, 1,241 | 1, 0, 0 | |
| Short, a later commit, seeds 21, 22, 23: without 4 | 645, 867, 595 | 689, 846, 796 | 1,196, 1,310, 1,187 | 0 | |
| With 4 | 586, 785, 595 | 617, 832, 785 | 1,102, 1,264, 1,206 | 0 | |

A cold p99 there is the third to fifth slowest seek. Change 4 also lowers the core threads' peak from 40-52% to 33%.

| At real rates, one seed each | p99 before | With 1 to 3 | Also |
| --- | --- | --- | --- |
| The short sixth, with unrestricted reads between routers as at full size | 1,631 / 1,132 / 2,440 | 1,459 / 1,077 / 2,138 | 126 and 58 late. Without UDP, 23 and 35% stalled before, and 20 and 26% after |
| `premiere-slice.toml` | 516 / 464 / 1,163 | 505 / 460 / **1,193** | |
| `internet.toml`, 60 s | 703 / 949 / 1,806 | 662 / 931 / 1,299 | The premiere's p99s are its second or third slowest seek |
| `mobile.toml` | 1,746 | 1,658 | 6 and 3 late; 3.1 and 2.9% stalled |
| `slow-links.toml` | 1,619 | **1,670** | The same median and p90 |

In the runs that are not short, the servers' share of the bytes rose by at most 0.9 points.

**The cost** is that of change 2: at a busy router, a long header comes a round trip later, and new viewers' median rises by 25 to 50 ms. The player's page does not pay that, because it connects without its ticket anyway.
A viewer that opens a title while its gateway is silent gets the header from its standby two round trips and 500 ms later than before. Each session also keeps its router's list of addresses, about 1 kB in the peer.

## What failed or was not built

| Option | Result |
| --- | --- |
| No long header before the hello at any load | 1.2 copies per viewer instead of up to 1.6, but an idle router's viewers would wait that round trip too |
| Only asking one router behind the hello | The sixth's viewers without UDP stalled for 32 and 28%, against 21 and 19% with no early copies either |
| A first flight of the header from each raced router, and the rest from one | Not built. It saves a quarter of the bytes, where change 2 saves half |
| A run-length timeline, or a header that is verified in parts | Not built. They change stored formats, and the layout is incompressible |
| The header from the storefront, with the link | Not built. It would take the header off the routers and off the page's critical path, and is the next step for it |
| A batch's `GatewayLoad` only when it has changed | Not built. It is 350 bytes, or about 0.5% of the full population's uplinks |
| Spreading the clocks' refresh over its minute | Not built. By arithmetic it takes 17 Mbit/s for a second at 8,000 sessions |

## What stands in the way

With all changes, seed 1 of the quarter has p99s of 588 / 647 / 1,034, no late seek, and stalls of 0.8 and 1.0% without UDP.

The sixth has 1,268 / 846 / 1,940, 34 late seeks, and stalls of 22 and 18% without UDP. Control messages are only 13% of its bytes, so **no encoding can end those stalls**. Cold viewers get 3.4 MB each from routers,
which is a quarter of the uplinks with the second hop, and new viewers' pushes take 13%. Ending the stalls means taking those from them. The sixth's busiest core thread is saturated too, so it overstates the new viewers' tail:
the whole scenario had 1,447 before these changes.
