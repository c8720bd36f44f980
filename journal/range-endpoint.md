# The range endpoint and edges

A premiere's new viewer waited for a WebRTC handshake, or for a router whose core thread also sent the film's bytes. Routers and
[edges](../docs/operator/edges.md) now serve ciphertext over HTTPS from worker threads, as one more path of a read.

## Decisions

| Decision | Reason | Rejected |
| --- | --- | --- |
| A `POST` whose body has the token | No CORS preflight, and no token in a URL or a log | `GET` with `Range` and `Authorization` costs a round trip |
| The token is a keyed BLAKE3 MAC of the viewer's capability, under a key per server | It grants what the capability grants and ends with it, so revocation is unchanged. An edge's key is of no use at another server | A second Ed25519 signature per offer on the core thread |
| An edge fills under its viewers' capabilities | It can read only what some viewer may read now | A standing right to read the catalog |
| HTTP/2 | One congestion window, and a request can be canceled | A pool of HTTP/1.1 connections; a WebSocket, which costs a round trip more |
| A second port on a router | The session's listener offers no HTTP/2. From memory, not tested: Firefox would otherwise open each WebSocket twice | ALPN on one port |
| The node schedules, and passes references to cached slices to the workers | One cache, one set of priorities and limits, and the simulator runs them | A second cache and scheduler on the workers |
| Only hot packs are offered, and the viewer connects when the path would be used | A cold title gains nothing from a cache, and a connection costs as much CPU as 450 KiB | Connecting at every offer |
| An edge's token names its URL | A stolen token cannot direct viewers elsewhere | |

An address's quota at the range endpoint is separate from its quota in sessions.

## Throughput

Real: loopback, TLS 1.3 and HTTP/2, one server core, at a load average of 17 to 40 on 32 cores. The server is the edge's listener, driver, gate
and cache in the example `range_throughput`. A whole router process was not measured. Three alternating runs, in Gbit/s:

| Workload | Range endpoint | nginx from memory |
| --- | --- | --- |
| Segments of 1.5 MB | 9.2, 8.3, 6.9 | 6.5, 5.6, 5.6 |
| The same, with a new TLS connection for each | 6.0, 6.0, 5.0 | 3.8, 3.3, 2.8 |
| Requests of 32 KiB | 5.8, 5.4, 4.1 | 5.3, 3.5, 4.0 |

Passing several TLS records to the socket at once raised the first row from 8.2 to 9.9 in one pair of runs. The same example writes the
simulator's costs, `range-costs.toml`.

## A busy edge goes to the slowest seeks

At first every viewer of a premiere used an edge whenever it was faster than its peers. The edges' queues then grew until they were not, for
every viewer alike. An offer now has a price: a viewer leaves to its data channels what they deliver within 600 ms × b / (b + 20 ms) of the seek's
start, where b is the server's backlog. An idle edge takes everything, and a busy one only what would be late.

Simulated, seed 101, one run per row: the two busiest regions of `premiere-30k.toml` at their full rates for 3 s, with two edges of 10 Gbit/s and the
loss of a router. The median and the p99 of a seek, in ms:

| | Cold | Connected | New |
| --- | --- | --- | --- |
| No edges, no range endpoints | 883, 1,497 | 419, 1,771 | 1,253, 2,346 |
| The routers' endpoints alone | 861, 1,535 | 421, 1,808 | 1,265, 2,361 |
| Edges, an allowance of 850 ms, optional reads refused beyond 300 ms of backlog | 838, 1,600 | 412, 1,359 | 848, 1,553 |
| Edges, 600 ms, without that refusal | 841, 1,557 | 413, 1,187 | 766, 1,449 |
| **That, and seeks take turns at an edge** | 784, 1,622 | 402, 1,156 | 735, 1,408 |

The last two rows differ by little more than chance may explain. A router's endpoint saves CPU time, but adds no uplink, so it does not help
when all routers are saturated.

Seeds that were not used for tuning, simulated with the final code. A ninth has a ninth of the viewers, tabs and servers' uplinks, and four edges:

| | Seed | Segment size to mean | Cold | Connected | New | Over 2 s | Servers' share |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The two regions, no edges | 102 | 0.82 | 773, 1,720 | 375, 1,728 | 1,177, 2,245 | 118 | 11% |
| The two regions | 102 | 0.82 | 714, 1,605 | 384, 1,250 | 712, 1,369 | 5 | 25% |
| The two regions | 105 | 1.12 | 709, 1,400 | 411, 1,254 | 757, 1,444 | 2 | 31% |
| A ninth, 12 routers with idle cores | 102 | 0.82 | 609, 1,691 | 279, 765 | 641, 1,175 | 2 | 7% |
| A ninth, 12 routers with idle cores | 105 | 1.12 | 639, 1,634 | 292, 919 | 672, 1,244 | 8 | 7% |

The two regions play for only 3 s, so first segments are most of their bytes. Cold viewers stall for 2 to 3% in all five runs. A ninth with four
routers of a third of the speed saturates a core thread: 584 seeks take over 2 s with edges and 821 without (seed 102). The whole scenario was not run with edges.

In 80 sweep scenarios with two added edges, of which one is killed, no seek took over 2 s and no promise was broken that is kept without edges.

**The targets of 1,000, 750 and 950 ms are not met.** The slowest new viewers are mobile ones, with a median of about 1,030 ms, and those whose
router has failed, which are located only after about 600 ms. By calculation, a mobile viewer needs 745 to 825 ms without any queue or loss.

## Not built

- Connecting to an edge in parallel with the router, which would save a new viewer about two round trips.
- A larger initial congestion window on servers.
- In traces, a request to the second, farther server or a late request to a lane often ends last.

## Playback ignored the router's price

The test of an edge over TLS failed in about one of eight runs, with no bytes from the edge. A trace showed that playback reserved both offers
until the same time, so the viewer chose between the edge and the router's own endpoint by a difference of microseconds in their round trips. An edge now
precedes that endpoint by 100 ms, and the test passed 16 of 16 runs. The premiere with edges was not simulated again.
