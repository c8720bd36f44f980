# Congestion control on routers' sockets

## Problem

A relayed seek is a burst on a connection that has been idle. CUBIC restarts slow start after each idle period, and takes random
loss for congestion. BBR does neither, but when its minimum RTT is 10 s old it enters PROBE_RTT, and sends four packets per
round trip for 200 ms. Linux skips that after idleness and takes a new sample, unless the first packet is short, because its
acknowledgement may have been delayed. A short reply that is followed by blocks is exactly that case.

## Options

Kernel TCP through `tun_link`: after 12 s, a request, a reply, and 30 ms later 500 KB. Median and maximum ms of 12, on a busy machine.

| | 50 Mbit/s, 45 ms | 20 Mbit/s, 60 ms, 0.3% loss |
| --- | --- | --- |
| CUBIC, reply of 400 bytes | 312, 328 | 667, 1,485 |
| BBR, 400 bytes | 172, 953 | 593, 718 |
| BBR, 1,860 bytes | 177, 576 | 312, 334 |
| BBR, 3,000 bytes | 170, 256 | 314, 355 |

Routers select BBR and add 2,920 bytes to the reply to a seek. Padding in the driver would need no knowledge of seeks, but it would
also pad every tab's ping. The option is set on each accepted socket, because a route's `congctl` overrides the listener's.

Links between routers and from native tabs use BBR too, which keeps them warm without a system setting. A link that is never idle
still enters PROBE_RTT, for about 2% of the time; that cost has not been measured. A page cannot choose its own algorithm.

[calibration.md](calibration.md) compares the harness's models with the kernel.

## A holder's socket after idleness

Kernel TCP on 30 Mbit/s and 30 ms: 256 KB, 11 idle seconds, then a request for 100 KB. Three runs each agreed within 1 ms.

| | Half, all (ms) |
| --- | --- |
| BBR, also after a short reply that has been acknowledged | 45, 58 |
| CUBIC | 94, 108 |

So PROBE_RTT needs the short packet to be still in flight, and native holders need no padding for an earlier pong. A browser holder
restarts from ten packets. In Chromium at 200 Mbit/s, seeks were playable after a median of 147 ms from BBR holders (6 seeks) and 197 ms
from CUBIC holders (18), so a benchmark with native holders flatters. Linux halves an idle window every 230 ms on this path, and keeping
it open on two sessions of 40,000 tabs would take 350,000 messages a second. That was not built.

## CPU time

`npm run benchmark:relay` relays six downloads from twelve tabs with TLS on both sides, on two cores of a busy machine.
Two sets of three runs gave 0.92, 0.22, 0.19 and 0.76, 0.24, 0.19 cores per Gbit/s, at 0.67, 2.4, 3.6 and 1.7, 3.9, 4.6 Gbit/s.
Why the first run of each set is slower is not known.
