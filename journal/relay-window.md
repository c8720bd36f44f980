# The window on relayed copies

## Problem

A relay-only tab receives its copies on its router sessions, in one ordered stream with pongs, orders and viewers' reads. On a slow downlink
the copies delayed all of those. The tab [replaced its sessions in a loop](bugs/relayed-copies-stall-with-three-routers.md) and finished no
copy, and [its seeks were late](bugs/relayed-copies-delay-holder-seeks.md). A fixed wait of 1 s for pongs only narrowed that, and
[delayed failovers](bugs/copying-relay-holder-fails-over-late.md).

The [household's window](household-yield.md) did not bound the queue. It starts at the uplink's rate and keeps 15% of that, and its units have
4 to 64 blocks, of which 16 take 3 s at 700 kbit/s.

## Decision

- Copies without a direct path share a second window. It starts at one block. Each echo scales it, by 0.5 to 1.5, toward a queue of 100 ms plus
  one block on the slower session. Units are split to a quarter of it when they are requested.
- The oldest relayed copy gets the window first.
- A slice restarts its session's wait for a pong. The margin for pongs is 100 ms plus twice the measured queue, up to 1 s, for every tab.

| Rejected without a trial | Reason |
| --- | --- |
| A viewer's `ReceiveWindow` | It infers the link from deliveries, so a slow source looks like a slow link |
| Start the household's window low for every tab | It slows the first copies of all direct tabs, and a busy router would then limit them |
| Have drivers report partial messages as traffic | Three drivers change, and a slice of a slow link is now about one frame |

## What failed

| Attempt | Result | Change |
| --- | --- | --- |
| The window alone, with copies taking turns | Real processes, 700 kbit/s: no session was replaced, but none of four packs was complete after 130 s (2 of 2) | The oldest copy goes first |
| The gateway judged each copy by its own rate | Simulated: it moved a waiting copy to a tab of a fifth of the rate | It uses the tab's whole backlog, and measures again after each finished copy |
| Echoes stopped, and the window was reset, 100 ms after a slice | Simulated: behind a slow source the window never grew | Echoes continue while a request is outstanding |
| A sole source with one router, 300 ms away | Simulated: its echoes waited behind single blocks in TCP's slow start. It lowered its uplink estimate from 961 to 1.1 Mbit/s, and sent 20 kB/s | Only an idle session lets a tab lower that estimate at once |
| A target of 100 ms, whatever the rate | One block exceeds it below 1.3 Mbit/s, so the link idled | The target includes one block |

The last row, simulated, as the seconds until the second pack of 3 MiB was stored:

| Target | 700 kbit/s, near sources | 1 Mbit/s, sources at 300 ms, beside 1, 2 and 3 slow direct tabs |
| --- | --- | --- |
| 100 ms | 105 | 94, 110, 114 |
| 100 ms and half a block | 97 | 80, 98, 101 |
| **100 ms and one block** | 88 | 77, 94, 94 |

That block costs seeks: their median at 1.5 Mbit/s was about 0.2 s in one run without it, and 0.4 to 0.6 s in four with it.

## Results

Real processes with three routers, on a loaded machine. The earlier figures are those of the bug entries.

| Case | Before | After |
| --- | --- | --- |
| 700 kbit/s, the last holder closes after 130 s | Title lost in 3 of 3 | Readable in 3 of 3. Packs arrived after 44 to 51, 84 to 88 and 122 to 129 s |
| Seeks to a sole holder that copies at 1.5 Mbit/s | 13 of 60 late, up to 3.6 s | 0 of 60, up to 0.9 s |
| The first seek after both of its routers go silent | 2.2 to 2.5 s | 1.0 to 1.6 s in 9 of 12 trials, and 1.8 to 2.01 s in three at a load average of 85 on 32 cores. Without a copy: 1.1 to 1.5 s |

## Costs

Other traffic that keeps a longer queue than the target holds relayed copies at one block per round trip, below the 15% that direct ones keep.
A copy that waits for 60 s behind older ones expires and is ordered again. A tab whose every session carries reads learns of a slower uplink
only once one is idle for 2 s.
