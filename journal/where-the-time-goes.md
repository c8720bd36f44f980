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
| And [the cheaper core thread](core-thread-cost.md) | Measured again, about 0.65 | 1,501 for new viewers | 10 |

Neither half suffices: with the old costs the caches' gain is lost in the queue of three core threads, and with cheap CPU alone a third of the scenario had 1,602, 1,299 and 1,980.
