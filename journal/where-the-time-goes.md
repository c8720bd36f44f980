# Where the time goes in the simulated premiere

`blindcast sim scenarios/premiere-30k.toml --seed 102` at full size: 40,000 tabs, 30,000 viewers in 10 s, and a region's three routers paused at 9 s. Every figure is simulated, and is one run.
Times are ms, and cells are p50/p90/p99. The report's rows `p50/90/99` and `last 1%` have the steps, and its last row on routers their use.
[Real machines](where-the-time-goes-on-real-machines.md) have their own table.

## The limit

| Load | p50 | p99 | How it was counted |
| --- | --- | --- | --- |
| Cold | 533 | 1,393 | `cargo run --example roofline`: idle links, no loss, no CPU time, no fault |
| Connected | 230 | 452 | The same, with whole segments from the routers' memory and from near caches together |
| New | 332 | 614 | The same, after three round trips for the session |

The cold row is no lower bound, because it starts every session in slow start, and the product warms them up. The other two assume routers with unlimited uplinks. The routers have 8.1 Gbit/s of payload after the fault.
First segments need 37, and the 900 viewers without UDP need 5.5 for their playback alone. Without edges, new viewers therefore read over new data channels. For a mobile viewer of the failed region, 4% of the load,
that is 4 round trips of 84 ms for the session, one for the reply, 4 of 90 for the handshake and 4.6 for slow start: **about 1,250 ms without any queue or loss**.

## Before (fbe9389e)

The run was stopped at 27 s, so it has three quarters of the cold seeks.

| Load | Whole seek | Open | Locate | First byte | Rest |
| --- | --- | --- | --- | --- | --- |
| Cold | 910/1,786/3,511 | 0 | 51/631/2,871 | 211/547/957 | 471/1,108/1,493 |
| Connected | 345/1,342/3,461 | 0 | 45/750/3,072 | 48/74/389 | 200/550/939 |
| New | 1,092/2,364/3,622 | 141/341/584 | 46/578/1,820 | 302/673/990 | 586/978/1,632 |
| The slowest 1% of those, medians | 3,934 | 251 | 2,750 | 507 | 679 |

**The last were last because they waited for a core thread.** All of the slowest 1% were in the failed region or in its neighbor, whose three routers computed for 98 to 100% of the time from 2 s after the fault on.
Behind that were two further limits. Even before the fault new viewers had a p99 of 1,500 ms, because of [their caches](crowd-caches.md), and the routers' uplinks were full from the first second of the burst.

## Steps

Full size, ended at 17 s or later, with uplinks measured ten times as fast during the warm-up. Cells are the p99 of cold, connected and new viewers.

| Version | Core thread's costs | p99 | New viewers over 2 s |
| --- | --- | --- | --- |
| Before | The old ones | 3,511, 3,461, 3,622 | 3,615 |
| [Spare and complete caches, and a limit on a crowd's pushes](crowd-caches.md) | 0.4 of those | 1,053, 902, 1,533 | 54 |
| And a block at a channel's opening, and the fixes of the failover | The old ones | 3,483, 2,820, 3,308 | 3,573 |
| And [the cheaper core thread](core-thread-cost.md) | Measured again, about 0.65 | 1,023, 871, 1,501 | 10 |

Neither half suffices: with the old costs the caches' gain is lost in the queue of three core threads, and with cheap CPU alone a third of the scenario had 1,602, 1,299 and 1,980.

## After (06bfce67)

Whole runs of the unchanged program, five at once on 32 idle cores, in 9 minutes. No seek failed and no chunk was lost. Cells are cold / connected / new viewers.

| Arguments | Seed | p50 | p99 | Target | Over 2 s | Stalled, % |
| --- | --- | --- | --- | --- | --- | --- |
| None | 102 | 545 / 267 / 721 | 1,105 / 888 / 1,497 | 1,500 each | 0 / 4 / 9 | 0.23 / 0.79 / 0.86 |
| None | 101 | 538 / 276 / 738 | 1,097 / 895 / 1,549 | | 0 / 7 / 19 | 0.20 / 0.80 / 0.83 |
| `--set loads.2.starts_relayed=true` | 102 | 579 / 274 / 1,165 | 1,323 / 967 / **2,534** | | 1 / 4 / 1,962 | 0.74 / 1.36 / 1.52 |
| `--set 'edges={count=4,uplink_mbit_s=10000}'` | 102 | 469 / 265 / 605 | 993 / 771 / 1,161 | 1,000 / 750 / 950 | 0 / 0 / 2 | 0.19 / 0.01 / 0.01 |
| `--set 'catalog.rendition_mbit_s=[0.55,1.0,2.2]'` | 102 | 282 / 150 / 362 | 899 / 689 / 1,063 | 900 each | 0 / 0 / 4 | 0.13 / 0.03 / 0.04 |

With edges, servers carry 7.8% of the bytes. With renditions, `quality_ratio` is 0.64 / 0.89 / 0.85. [The same rows before](premiere-after-speed-work.md) had worst p99s of 3,620, 2,845 and 1,533.

**The third row is what the player's page does for a viewer without a seat who clicks at once**: it contacts peers only after the click. The scenario file's own new viewers use peers from the start, so the other rows are
optimistic for such an audience. [The cause](overload-feedback.md#the-pages-relayed-start) is the missing probe of the routers.

Shortened like the steps above, at a88550c5 or just before it:

| Arguments | Seed | p99 | Over 2 s |
| --- | --- | --- | --- |
| None | 105 | 1,088 / 865 / 1,503 | 0 / 1 / 13 |
| `--set 'faults=[]'`, whose target is 1,150 | 102 | 899 / 564 / 1,208 | 0 |
| Edges and `starts_relayed` | 102 | 1,067 / 926 / 1,450 | 0 / 1 / 21 |

The steps of the first row:

| Load | Whole seek | Open | Locate | First byte | Rest |
| --- | --- | --- | --- | --- | --- |
| Cold | 545/813/1,105 | 0 | 36/65/137 | 89/189/279 | 385/625/861 |
| Its slowest 1%, medians | 1,149 | 0 | 57 | 176 | 890 |
| Connected | 267/534/888 | 0 | 37/70/190 | 42/66/198 | 187/398/690 |
| Its slowest 1% | 1,042 | 0 | 192 | 88 | 551 |
| New | 721/1,091/1,497 | 138/250/392 | 39/70/96 | 237/338/448 | 313/499/760 |
| Its slowest 1% | 1,588 | 334 | 94 | 411 | 810 |

Half of the seeks of new viewers had ended within 721 ms and 90% within 1,091; the last took 2,732. The routers, from the first seek at 5.0 s until 90% of the premiere's had ended at 14.8 s:

| Routers | Core thread computing | Uplink sending |
| --- | --- | --- |
| The failed region's neighbors | 55 to 57% | 93 to 94% |
| The failed region's, which pause at 9 s | 12 to 13% | 37% |
| The two distant regions | 27 to 36% | 93 to 94% |

The pacer's limit is 95%. The simulator models no time on disk for routers.

## Why the last are last now

- **New viewers: round trips.** Of the slowest 1%, 97% are mobile and 79% are in the failed region. None waited for a core thread. Their median of 1,588 ms is 1.3 times the 1,250 of their path, and 2.4 times the roofline at the p99.
- **Connected viewers: the fault.** Of the slowest 1%, 95% are in the failed region, and 58% asked a second router. A tenth of them waited over 1.3 s for a reply, probably those whose standby was in that region too.
- **Stalls: the routers' uplinks.** Viewers without UDP stall for 22 to 25% without edges or renditions, hardly less than before. They need two thirds of all remaining uplink, and 55% of them are behind a third of it.
  In a third of the scenario, the viewers of those two regions had over 80% of those stalls, so the spill to other regions' range endpoints is also too weak.

## What to try next

The first three are now [built](page-start.md).

1. The page's relayed start, which costs 1 s at the p99.
2. A viewer connects to an edge beside its first request, which would save one of its eight or more round trips. Browsers need a `preconnect` for that.
3. A new viewer's first router is random, so three in four pay a round trip for STUN. A hint from the storefront would save it.
4. For about a second, 2 s after the fault, seeks in the neighboring region get caches that are not complete yet, and wait for a lane. The failed region's connected viewers probably use up the spare caches.
