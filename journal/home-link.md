# Real browsers on a home link

## Problem

Repair was measured with native peers on the benchmark's own shaper. A volunteer is a hidden browser tab behind a modem, beside
the household's TCP traffic. The targets on a 200/30 Mbit/s link, 75 ms from the peers, are to fill at 150 Mbit/s without loss
and at 40 with 0.3% loss, to send 22, and to leave a TCP upload 70% of the uplink.

## Method

`npm run benchmark:home` uses the kernel's token bucket filter as the modem, with a 500 ms queue, and `tun_link` only for delay
and loss. The filter is on a forwarding hop, because on the sender's own interface it would throttle the sockets and never build
a queue. The 28 sources are native tabs of 30 Mbit/s, whose SCTP recovers from loss 5 to 20% faster than Chromium's.

Two first attempts measured the wrong thing. With all sources on one address, the routers took them for one household and began
to spread their replicas at once; an nftables rule now gives each its own network. Counting the packs that the destinations
completed gave 6 to 21 Mbit/s for 24 to 29 on the wire, because a dozen concurrent copies finish together, about once in the
20 s window. Sending is therefore reported on the wire, of which about 90% is payload.

## Results

One run each, in Mbit/s, before any change that they prompted. The 32 cores had a load average of 60 to 125, and Chromium runs a
hidden renderer at nice 5, so the rates are pessimistic and the ping tails include the emulator's own scheduling.

| Browser, loss | Filling, stored | Sending, wire | Added ping p99 in ms, filling / sending | TCP upload, alone / beside the tab |
| --- | --- | --- | --- | --- |
| Chromium 156, none (sources in one household) | 59 | 28.7 | 8 / 41 | 29.0 / 24.7 |
| Chromium 156, none | 47 | 28.7 | 83 / 79 | not run / 24.7 |
| Chromium 156, 0.3% (sources in one household) | 67 | 24.9 | 44 / 44 | 3.9 / 3.1 |
| Firefox ESR, none | 65 | 29.3 | 61 / 78 | 29.0 / 25.0 |
| Firefox ESR, 0.3% | 53 | 28.5 | 114 / 50 | 3.0 / 2.7 |

The worst run filled at 12 Mbit/s, beside a second copy of the benchmark and with the sources in one household.

I expected the single writer to limit filling. A trace of the tab's controllers showed other limits first:

- A late event loop delays the echoes to both routers, so it looks like a queue. One such sample cut the uplink's limit to its
  minimum while the uplink carried only acknowledgements. Those may use half of the limit, and growth needed 85% of it, so the
  limit never recovered and held downloads at 60 Mbit/s with empty queues.
- Two samples took the downlink's limit from 114 to 14 Mbit/s, and it needed 10 s to recover.
- The number of concurrent copies rose one step in 4 s, and fell from 23 to 7 while one of those limits applied.

Disabling the download controller gave 38 Mbit/s at a load average of 80. That run was short of CPU, so it does not show whether
the browser's driver and store can reach 150.
