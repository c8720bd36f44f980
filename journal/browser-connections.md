# Peer connections in a browser

A cold seek is mostly round trips, and a page may construct only 500 peer connections between
garbage collections. All figures are from Chromium 156 on a 32-core machine that other jobs kept
saturated.

## When a description is ready

Signaling has no trickle, so the driver must decide when a description has enough candidates. Time
from an offer to a usable answer, with a STUN server that replies after 40 ms (median of 21):

| Policy | Time |
| --- | --- |
| Wait for the end of gathering | 133 ms |
| The same, with a second STUN server that is silent | 39,889 ms (one run) |
| Stop at one host and one reflexive candidate | 50 ms |
| Send the answer right after `setLocalDescription`, and again with the reflexive candidate | 7 to 10 ms until the first candidate event |

The last policy is in use. The answerer's connectivity checks reveal its address, so the second
answer matters only when the offerer's NAT drops them. The NAT test covers that case.

**Wrong guess: a pool of connections that have already gathered.** With `iceCandidatePoolSize: 1`
the answer was complete after 9 ms, which looked like success. It had no reflexive candidate: the
test's offerer was on the same host, so ICE had connected and stopped gathering. The STUN server's
log showed a new request from a new port for every answer. Chromium uses the pool for offers (3 ms)
and never for answers, whatever we tried: either bundle policy, a pool of 2, an explicit
`createAnswer`, creating the channel later, rolling back a gathered offer, or copying the pooled
credentials into the answer (48 to 63 ms each). Offers are prepared ahead anyway, so the pool was
removed.

## Chromium among native viewers

The first run of `benchmarks/viewers.js` on a quarter-size `peak.toml` had Chromium at 1.5 to 2.3
times the native median on direct links, with 33 to 73% of its bytes relayed. A packet trace showed
that holders sent no connectivity check until Chromium's own arrived, which costs a round trip.

The cause was ours. The gathering timeout was 400 ms and started when the worker asked for a
connection. On a page that was busy starting, it ended before the reflexive candidate arrived, and
that prepared offer stayed without a usable address until it was used. Behind a NAT it could not have
connected to another NAT at all. The timeout now starts with gathering and is 1 s, which costs
nothing because answers leave early.

| | Channel open, p50 | Seek, p50 / p99 | Relayed bytes on direct links |
| --- | --- | --- | --- |
| Before | 323 ms | 556 / 981 ms | 33 to 73% |
| After | 194 ms | 378 / 718 ms | 0 to 1% |
| Native viewers in the second run | 130 ms | 284 / 673 ms | |

This is not the change's gain alone: the second run had no router fault, a newer build and half the
machine's load. The trace confirms the mechanism, as holders' checks now arrive before the answer.

The target of 1.25 times the native latency was then met on the slow and relay-only links and missed on
the two fast ones (1.28 to 1.52). The gap was in the handshake. In the trace Chromium holds the
holder's DTLS ClientHello until its own check has succeeded, and it sends that check only after the
answer has come through the routers, 3 to 90 ms after in the two connections that we read.

## Why the first check was late

We had blamed Chromium's ICE timer. A capture of 410 connections on the fastest link showed its first
check leaving 86 ms (median) after the connection's first packet, with every later step on time. The
cause was ours: a node replaces each prepared offer as soon as a router has used it, so 12 peer
connections were being constructed on the main thread just when the 12 answers arrived.

Medians on the 500 Mbit/s link, as a ratio to native viewers; one run each, 32 cores under other load:

| Change | Channel open, all links | Cold seek | Premiere |
| --- | --- | --- | --- |
| None (a busier machine than below) | 238 ms | 1.55 | 1.45 |
| The benchmark's native peers reply from their announced address | 194 ms | 1.33 | 1.54 |
| Every offer is created 600 ms late (an experiment) | 144 ms | 1.13 | 1.31 |
| Spare offers instead, and a page for each viewer | 148 ms | 1.16 | 1.44 |
| Native viewers | 131 ms | | |

The delay would leave a second seek without offers, and the driver cannot tell a replacement from an
offer that a fetch needs now. So the player keeps 12 spare offers, hands them out at once, and refills
a second after the last one was taken. When they run out it behaves as before. The cost is 12 more
idle connections in a player.

The premiere did not follow, and we guessed that a page's first seek pays for compiling wasm. With
`--js-flags=--no-liftoff,--no-wasm-lazy-compilation` it was no faster (1.18 against 1.10), so no
warm-up was added. The benchmark's 80 pages were the likelier cause: their renderers took 4.8 of 8
cores. On an 8-core virtual machine with blank pages and one browser:

| Seed | Cold seek, without / with spare offers | Premiere, without / with |
| --- | --- | --- |
| 2 | 1.34 / 1.11 | 1.47 / 1.10 |
| 3 | 1.04 / 1.05 | 1.12 / 1.06 |
| 4 | 1.06 / 1.05 | 1.14 / 0.97 |

Seeds 3 and 4 ran 20 minutes after seed 2, when the same machine was about 82% idle under the same
load instead of 70%. The gain is therefore 60 to 100 ms on a slow or busy computer, and 0 to 35 ms on
a fast one.

## The limit of 500

1,500 create and close cycles, 5 ms apart. Allocating an untouched 256 MiB `ArrayBuffer` makes V8
start a full collection.

| Allocation | Failed constructions | Most uncollected connections |
| --- | --- | --- |
| None (no pause between cycles) | failed at the 501st | 500 |
| After a failure | 3 | 500 |
| Every 100 connections | 0 | 201 |
| Every 100 connections, no pause between cycles | failed at the 501st | 500 |

The allocation takes under 3 ms. The last row suggests that the collection needs idle time, so the
driver does both, and a failed construction only sends that transfer to the relay. One page then made
2,667 connections in 1,000 seeks without a failure.

## Where the data channel lives

The state machine runs in a worker, because a hidden page's timers fire once a second. A channel is
either transferred to the worker or forwarded from the main thread over a `MessagePort`. Both exist,
since older browsers cannot transfer one. `npm run benchmark:tab`, alternating, in MB/s:

| Channel | Copying | Serving |
| --- | --- | --- |
| Transferred | 19.5, 29.1, 15.2 | 16.4, 16.8, 7.1 |
| Forwarded | 24.8, 12.5, 17.1 | 11.3, 9.8, 17.9 |

The machine's load varied threefold between runs, so these show no difference, only that both paths are near
100 Mbit/s or above. Transfer is the default because it keeps frames off the thread that
renders the player.

The send buffer is 128 KiB. At 64 KiB a warm channel took one more round trip (103, 145 and 249 ms
against 79, 114 and 213 ms for 64, 128 and 256 KiB at 30 ms and 30 Mbit/s), because Chromium releases
four packets per `send`.

## The candidate pool stalls

The interoperation test's page set `iceCandidatePoolSize`, and 6 of 48 runs hung while answering. A page without any native peer
showed the cause: with a pool, Chromium 156 stayed in the gathering state and reported no candidate in 26 of at most 900 answers.
Without a pool that happened in none of 900. The product's pages must not use one.
