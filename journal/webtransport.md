# WebTransport datagrams with forward error correction

## Problem

On a lossy link one lost packet blocks a WebSocket for a round trip, and a seek of 180 KB nearly always has one. A prototype with a constant window and an
untimed decoder had cut the p90 from 370 to 206 ms. Datagrams were to become the default if they beat warm TCP in Chromium with a real congestion controller,
and share a link fairly.

## Experiment

Commit c6e12197 adds it as `experiments/webtransport`, and the next one removes it. The server is `wtransport` 0.7.2 on `quinn` 0.11.12. It sends shards of 1,088 bytes
with 5% and four more of `reed-solomon-simd` 3.1 parity. Chromium 156 decodes them in wasm, checks every byte, and requests more shards if too few have arrived. Each session
first gets the padding of an idle viewer, and each link has a queue of 50 ms. Up to nine browsers shared four cores, at a load average of about 55 on 32.

*Capped* is BBR with a limit of 1.125 times the link's rate: on TCP's pacing, as in a router, or on QUIC's window. The experiment is told that rate, so these columns are upper bounds.

Cells are the p50 and the p90 in ms of 35 to 80 transfers of 180 KB, each after 500 ms of idleness. One run each, and two for the first row.

| Mbit/s, round trip, loss | WebSocket, capped | Datagrams, quinn's BBR | Datagrams, capped |
| --- | --- | --- | --- |
| 20, 120 ms, 2% | 314, 382 and 316, 370 | 216, 518 and 212, 512 | **216, 227** and **214, 222** |
| 50, 80 ms, 1% | 184, 235 | **122, 128** | 132, 140 |
| 20, 60 ms, 0.3% | **139, 182** | 299, 313 | 159, 200 |
| 4, 60 ms, none | **436, 438** | 692, 909 | 625, 643 |

On the first link, TCP without the cap took 312 and 437, a QUIC stream with BBR 307 and 434, and datagrams with quinn's default CUBIC 2,288 and 2,878 (18 transfers).
Decoding took 10 to 12 ms whenever a shard was missing. It has no SIMD in wasm, and the code has as many recovery shards as originals.

Beside a bulk TCP download at 4 Mbit/s and 60 ms, with transfers that follow each other for 40 s. Cells are the useful Mbit/s of the transfers and of the download:

| The download's algorithm | WebSocket, BBR | Datagrams, quinn's BBR | Datagrams, capped |
| --- | --- | --- | --- |
| CUBIC | 2.4, 1.0 | 1.5, 0.7 | 1.7, 2.0 |
| BBR | 0.8, 2.9 | **0.5, 1.0** | **0.2**, 2.5 |

With 1 MB transfers at 20 Mbit/s and 60 ms, a CUBIC download kept 7.3 Mbit/s beside TCP and 1.4 beside quinn's BBR. In that run the browsers were short of CPU, and decoding took over
100 ms, so its latencies mean little.

## Decision

Sessions stay on WebSockets.

- **Datagrams win only where the link is fast, distant and loses 1% or more.** There they save the retransmission's round trip, a third of the time.
- **quinn's BBR overflows shallow queues.** At 4 Mbit/s every transfer lost more than its parity and needed a second request, and at 20 Mbit/s and 60 ms 51 of 70 did. Beside a BBR download,
  the two flows together used 1.5 of 4 Mbit/s. That fails the condition of fairness.
- **The cap removes those losses, but needs the link's rate,** and a window is a poor way to apply it. It lost 43% at 4 Mbit/s and starved beside BBR, apparently because a queue lengthens the round trip.

A product would need a controller that paces at a measured rate, a choice of transport per viewer by its loss, and UDP listeners with their own limits in routers and edges. Its gain would be about
100 ms of a phone's seek. Try again when quinn has BBRv3 or lets a controller set the pacing rate.
