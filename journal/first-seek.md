# The round trips of a new viewer

## Problem

The player needs the header before it can name a chunk, so its first `Locate` left after four round trips, and without offers, because STUN waited for `Welcome`.
Its NAT was unknown when it got lanes. With four regions, most viewers first waited 195 ms for two distant routers and then raced seven more, and later timed all twelve.

## Design

| Step | Round trips saved |
| --- | --- |
| The ticket is in the upgrade, and the header precedes the challenge | 1 |
| Offers and the NAT are ready for the first request | 1, for lanes and holders |
| STUN to all routers names the nearest that runs | 195 ms less one round trip, and about 20 connections |
| No STUN answer by the challenge means no UDP, so the router pushes the whole seek | The wait for handshakes that cannot succeed |

The early request keeps no state in the router, so a replay gains only what the ticket grants anyway. The viewer opens the title again behind its hello.

| Rejected | Why |
| --- | --- |
| `Locate` in the upgrade | The player cannot name chunks yet, and no offer exists at that time. It would serve only the command line, and every hedged connection would start a push |
| Connecting to all routers at once | No round trip for STUN, but 12 TLS handshakes per viewer, also with one region: about 60 KB, or 1 s at 0.5 Mbit/s (computed) |
| All 12 offers with all STUN servers | A symmetric NAT gets 12 candidates per offer |
| The ticket in the page's preconnected sockets | TypeScript would have to parse the link, which has the keys. Those sockets open while the module loads |

Chromium names the first server in `RTCIceCandidate.url`. A browser that does not still gets early offers, and races connections as before.

## Measurements

Simulated, p50/p99 in ms, one run each. "After" also has the [standby at another site](region-failover.md).

| Scenario | Before | After |
| --- | --- | --- |
| `internet.toml` for 50 s, seeds 101, 103, 111: new viewers | 807/1,363, 816/1,223, 750/1,177 | 685/1,158, 687/987, 638/979 |
| The same: connected viewers' p99 | 718, 674, 523 | 613, 553, 531 |
| The [scaled premiere](region-failover.md#method) with its fault and a `cpu_factor` of 2: new viewers | 1,537/3,224 | 1,124/2,645 |

Later, with the other changes of that day to pushes, range servers and locating, the first two rows had p99s of 1,135, 1,006, 1,319 and 902, 807, 651. I did not find the cause.
The slowest were viewers without UDP at the router's failure, and mobile viewers with half of their bytes from a router.

A mobile viewer of 50 ms that uses lanes now has its reply after 280 ms, its first channel after 530 and its segment after about 1,100. What remains is four round trips of
handshake, one for the read, and slow start. A cache could send its units when the channel opens, which would save the one; that is not built.

## Slow links

Early offers made a router open 12 channels for the first seek, whose first flights stalled a 1.5 Mbit/s link for 370 ms. Further channels per holder now need a measured
downlink that carries 48 KB for each within 400 ms. A request has one offer per 40 kB/s of a measured downlink, and at least three. The reachability test waits for a seek's own handshakes.
