# Racing the relay

## Problem

A holder's uplink is idle for the 200 ms of a handshake, and the relay is open. Router egress is scarce: the target is 10% of
viewers' bytes, of which relay-only viewers need more than half.

## Options

`sim scenarios/peak.toml`, seeds 21-26, before d810d0c. A fixed deadline replaces `located.seek_deadline` in `reader/src/read.rs`.

| Policy | All seeks p50 / mean p99 | Premiere mean p99 | Router share | Stall, worst |
| --- | --- | --- | --- | --- |
| Always race (deadline 0) | 384 / 3,173 ms | 3,212 ms | 60% | 90% |
| Direct only (deadline 1,200 ms) | 290 / 731 ms | 598 ms | 8.5% | 2.2% |
| Adaptive deadline (chosen) | 290 / 678 ms | 546 ms | 8.6% | 1.9% |

The stalls of the last two rows, and part of their p99, are one seed's feedback bug (hot-content.md). Racing is worse in every
respect, because the routers saturate. Relaying only the bytes that are predicted to be late gains about 50 ms of p99 for a tenth of
a point of router share.

## A fixed deadline against an adaptive one

The first version had a fixed 520 ms. That suits `peak.toml` and nothing else: in `swarm.toml` an ordinary seek takes 500 ms, so
every viewer hedged, the hedges starved the fills, and playback stalled by 11-18%. Now a router earns credit for 7% of the bytes
that its viewers request, and names a deadline that rises as the credit falls and as its queue grows. The stall fell below 0.1%.

Credit in proportion to demand was still wrong in a premiere, where 7% of 2 Gbit/s is more than three 40 Mbit/s routers have. On
real processes the p99 of `swarm.toml` was 1,050-1,160 ms. Capping the accrual at a quarter of the uplink, and doubling the weight
of the queue, gave 759 ms. The simulator had shown no such tail.

## Long round trips

At 80-120 ms an ordinary seek takes 900 ms, which is beyond the deadline's range, so the routers carry 36% of the bytes (`sim`, `peak.toml` shortened
to 45 s). Neither of two extensions was kept:

| Option | Result |
| --- | --- |
| The credit may fall to -1, which adds 200 ms to the range | 28%; stalls fall from 1.5% to 0.04% and the premiere's p99 from 1,295 to 1,244 ms. Under heavy loss the p99 rises by 20 ms. Many relay-only viewers would raise the deadline of idle routers |
| The same, only while the router has a backlog | 37% against 38%, and the same p99 |
