# Not multiplying requests to slow routers

## Problem

Once a router's core thread saturated, peers sent it more. An unanswered offer was resent six times, which alone
[kept the thread busy](baseline-premiere.md#resent-offers-prolong-it), and overdue pongs started up to five connections and a race.

## Design

Sessions and the mesh are reliable, so only a failed router loses an offer. A route is one of the sender's routers and one of the addressee's. An offer takes
the route with the fewest routers in common with its earlier ones, at once if its route is suspected, and otherwise at 0.5, 1 and 2 s plus four times the routers' reported
delay. That is three copies with idle routers that forward nothing, and none at a delay of 1 s. The answer returns on the same route.

| Option | Result |
| --- | --- |
| No resend | Rejected: handshakes would not survive a paused router |
| Each route once, and at most two at a time | Rejected by reading: `offers_are_repeated_until_the_routers_forward_them` loses both |
| A fixed timeout of 4 s, and routers drop older offers | Rejected by reasoning: at a delay of 2 s every handshake fails and is repeated. The timeout grows by up to 4 s, and routers drop signals that have waited for that long |

A ping is overdue later by twice the reported delay, an overdue pong counts as such a report, and it cancels all attempts but one.

## What still multiplied

Messages per second at one router of the [scaled scenario](region-failover.md#method), simulated, before and 4 s after a region's failure:

| Message | Before | After | Change |
| --- | --- | --- | --- |
| Peers' pings | Under 90 | 1,800 | A large or busy router is not pinged again within its margin or its delay |
| Reads, of which 75% were refused | 190 to 450 | 1,260 | A viewer with lanes does not hedge to a router whose requests wait for 50 ms, unless it is starved |
| `Prefetch` | 370 to 630 | 340 | A cache is told of a scene once in 2 s |

The last two together cut the new viewers' p99 with that failure from 6,510 to 5,130 ms, and the connected ones' from 4,280 to 2,630 (one seed). I did not measure the
rule for offers alone: the bound on prefetches was added at the same time.
