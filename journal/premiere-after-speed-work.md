# The full premiere, after the speed work

Simulated at 4307774d with `blindcast sim scenarios/premiere-30k.toml --seed 102`, which includes the failure of a region's routers. Each row is
one run of about 17 minutes on five threads of a busy machine. Cells are cold / connected / new viewers, with 1,783, 6,000 and 24,000 seeks.
The routers' CPU costs were measured at c77ad00b, before the early open, the spill-over and the new scheduler.

| Arguments | p50 in ms | p99 in ms | Target | Over 2 s | Stalled, % | Servers' bytes |
| --- | --- | --- | --- | --- | --- | --- |
| None | 860 / 345 / 1,092 | 3,397 / 3,460 / 3,620 | 1,500 each | 88 / 396 / 3,618 | 12.4 / 2.1 / 1.9 | 4.6% |
| `--set 'edges={count=4,uplink_mbit_s=10000}'` | 533 / 333 / 648 | 1,773 / 1,724 / 2,845 | 1,000 / 750 / 950 | 10 / 34 / 833 | 1.6 / 0.1 / 0.1 | 8.5% |
| `--set 'catalog.rendition_mbit_s=[0.55,1.0,2.2]'` | 296 / 189 / 356 | 1,129 / 1,245 / 1,533 | 900 each | 0 / 3 / 30 | 0.4 / 0.2 / 0.4 | 3.3% |

With renditions, `quality_ratio` is 0.63 / 0.89 / 0.87, against a target of 0.85.

- **The collapse is gone.** No seek failed and no chunk was lost. [The baseline](baseline-premiere.md), on seed 101, failed 21,420 seeks of the first row.
- **Every latency target is missed.** In each run a core thread is 100% busy for at least a second.
- **The tail is nearly the same on every class of link**, and the first late seeks come after the fault. That suggests the routers that take over
  the failed region, and not the viewers' links. It was not traced.
- Without edges or renditions, viewers without UDP stall for 25 to 30% of their playback.
