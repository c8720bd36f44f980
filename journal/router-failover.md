# Router failover for peers

## Problem

A paused router closes no socket. With one session per peer, its viewers would wait for a timeout, and its tabs would be
unreachable for everyone else.

## Design

Each peer keeps two sessions. In `peak.toml`, seeks in the 400 ms after the pause are located after 122 ms instead of 46, and later
ones pay nothing.

At first a peer connected to two routers at once and made the first to answer its gateway. With equal round trips that favored one
router: it had 327 of 500 viewers. The first, random choice now has a head start of 100 ms.

## When both routers go silent

The fault sweep found seeks of 2 to 11 s, some ending in errors, when a majority of routers was paused or cut off: 355 seeks in
1,000 seeds. Viewers tried one router after another, and holders needed 5 s of silence and two 3 s timeouts.

| Option | Result |
| --- | --- |
| Exempt those seeks in the sweep (b586b09) | Rejected and reverted (79b645f): it weakens the test and not the fault |
| Routers announce their ping interval, which is 250 ms per 1,000 sessions and at most 1.5 s; a peer whose pings to both routers are overdue connects to all others at once | Failing seeds among the first 64 fell from 8 to 0 |
| Delay between attempts with no session: quadratic | 2 of 400 seeds still late, with 5 of 6 routers silent |
| The same, 100 ms and then every 200 ms | Those seeds pass |

At full scale the interval is 1.5 s, to bound control messages. A holder that loses both routers is then unreachable for about 2 s.

## Most routers silent

With 4 of 5 routers paused, a new client took up to 5.1 s: it waited 1.5 s between attempts after its second. It now waits that long
only once a router has answered, and 300 ms otherwise.

In sweep seeds 0-2999, nine seeks were late, eight of them after most routers had failed. In the five that I traced, the viewer
closed its only running router for being degraded, and its five attempts to silent routers then blocked it for 4 s.

| Rule | Seeds with a late seek |
| --- | --- |
| Close a degraded standby, then look for another | 9 |
| Replace it only by a healthy router | 6: routers that send but do not receive were never replaced |
| Replace it by any router that has answered; a starved seek probes each idle path | 1 |

The remaining one (seed 1007, 2,167 ms) is a relay-only viewer, 0.6 s after 4 of 6 routers stopped receiving. Its holders had not
yet found a running router.

## Routers that pause while a viewer connects

The promise check had new `seek` commands of 3.1, 4.1 and 5.2 s when 4 of 5 routers paused during the connection. There were two causes.

| Cause | Change |
| --- | --- |
| After any router's challenge, every further attempt waited 1.5 s | The wait is four times as long as that challenge took, and applies once. A busy router still gets 1.5 s |
| A title that was not opened never pinged the routers, so the first ping came after 5 s | It pings after 500 ms and two round trips |

A simulated test pauses the routers at each 5 ms of the connection, for each choice of the running router: none of 140 seeks is late.

## Tabs that did not check their gateway

Sweep seeds 1007, 5663, 31135 and 31751 had seeks of 2.2 to 7.8 s, and errors, after routers stopped receiving. I had taken the first two for
the ordinary detection time. They were bugs.

| Change | Seeds that pass |
| --- | --- |
| A router that releases a tab announces a ping interval of 60 s, and the tab then waited that long for a ping and for a pong. It now ignores that value | 5663, 31135, 31751 |
| A standby that took over had announced no interval, so it was pinged after 5 s. The interval now belongs to the tab and not to the session | all four |

After both, 1,250 new seeds of that theme (`sweep --theme quorum-loss --first-seed 50000 --count 10000`) had no violation in 215,913 seeks.

## All routers restart

`population-faults.toml` kills six routers that have about 22,000 peers, and restarts them after 2 s. In one of three runs they never recovered:
no sampled router had 300 sessions, the machine spent 80 to 90% of its time in the kernel, and the final read failed for every chunk. Each peer
kept five attempts open, gave up on each after 4 s and repeated it, so every answer came too late. One source address makes each
connection dearer than in production, but the loop does not depend on that.

A peer without a session that has lasted 5 s now gets eight attempts. Later ones are spaced by its router's ping interval, doubled for each
attempt that is pending or has timed out, up to 10 s, and they wait 10 s for an answer. In the same scenario, 44,296 of 44,706 sessions were
back 11 s after the kill.

The first version reset the backoff only when a message arrived. An idle viewer then met its next failover with no attempts left (sweep seed
55991, 3.1 s).

Routers that had restarted were left with almost no sessions; [session-rebalancing.md](session-rebalancing.md) has the remedy.

## Half of the routers pause

With `peak.toml` shortened to 45 s and two routers, a pause of one gave the premiere a simulated p99 of 5,362 ms (8 seeds), although killing it gave
662. The survivor has no majority, so it reports itself as degraded, and its tabs made their paused standby the gateway. Without tabs it had no
caches, and sent the premiere to the three holders. A peer now pings a standby that its gateway reports as dead, and promotes it only after the
answer. That costs a real partition one round trip. The p99 is 653 ms; with two of three routers paused it fell from 989 to 939.

## Offers that a paused router swallowed

An unanswered offer was repeated once, after 500 ms and on one route. After recent failures, routers take longer than that to notice the next.
Simulated with five pauses in 45 s, 30 seeks a second and round trips of 80-120 ms; the slowest seeks of 16 seeds in ms:

| Option | Cold | Premiere |
| --- | --- | --- |
| Before | 4,714 | 3,187 |
| Repeat once, through both routers | 4,602 | 2,969 |
| The same, and ping both routers | 4,693 | 2,931 |
| Ping both routers, and repeat when the viewer's address changes | 3,121 | 2,977 |
| **Repeat through both routers whenever the offer's age has doubled** | 2,787 | 2,934 |
| All of these | 2,945 | 2,869 |

At 20-45 ms no option changed the p99 by more than 12 ms. With the long round trips, 11 of the 16 seeds still have a seek over 2 s: the routers
carry half of all bytes, so the relay that replaces a channel is slow too.

## What a pause costs on the Internet-like network

`internet.toml` shortened to 75 s, simulated at `c54b081`, seeds 311, 312 and 313. A killed router is noticed at once, so the difference between a
kill and a pause is the cost of detection, and the rest is lost capacity. Seek p99 in ms:

| Fault | Cold | Premiere | Unconnected premiere |
| --- | --- | --- | --- |
| None | 672, 658, 725 | 568, 536, 643 | 778, 833, 969 |
| One of four killed | 704, 717, 732 | 678, 656, 664 | 931, 994, 1,034 |
| One paused | 778, 727, 781 | 660, 671, 622 | 1,020, 1,294, 1,020 |
| Two killed | 843, 841, 885 | 879, 864, 788 | 1,317, 1,359, 1,236 |
| Two paused | 923, 979, 986 | 1,032, 974, 1,009 | 1,363, 1,760, 1,487 |

Most peers leave a paused router after 0.5 to 0.8 s, and the slowest seeks are those in flight meanwhile. An idle viewer whose two routers have
both paused learns it at its next seek, which then takes 500 ms longer. Pinging idle viewers every second would avoid that, at 30,000 messages a second for a premiere.

| Option | Result |
| --- | --- |
| Route to a peer's standby once its gateway has missed one heartbeat | No consistent gain: the p99 moved by -200 to +42 ms. Not kept |
| **Close a session once its ping is overdue and the other, degraded router reports it as dead** | In seed 312 the survivors had no majority, and viewers kept the paused router for the whole ping timeout of 2 s. The slowest seek fell from 2,416 to 1,728 ms. The other seeds did not change |

Only a pong answers a ping. Earlier any message did, so a peer could stay with a router that sent but did not receive.
