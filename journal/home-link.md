# Real browsers on a home link

## Problem

Repair was measured with native peers on the benchmark's own shaper. A volunteer is a hidden browser tab behind a modem, beside
the household's TCP traffic. The targets on a 200/30 Mbit/s link, 75 ms from the peers, are to fill at 150 Mbit/s without loss
and at 40 with 0.3% loss, to send 22, and to leave a TCP upload 70% of the uplink.

## Method

`npm run benchmark:home` uses the kernel's token bucket filter as the uplink, and `tun_link` for the downlink, the delay
and the loss. Both queues hold 500 ms. The filter is on a forwarding hop, because on the sender's own interface it would throttle the sockets and never build
a queue. The 28 sources are native tabs of 30 Mbit/s, whose SCTP recovers from loss 5 to 20% faster than Chromium's.

Two first attempts measured the wrong thing. With all sources on one address, the routers took them for one household and began
to spread their replicas at once; an nftables rule now gives each its own network. Counting the packs that the destinations
completed gave 6 to 21 Mbit/s for 24 to 29 on the wire, because a dozen concurrent copies finish together, about once in the
20 s window. Sending is therefore reported on the wire, of which about 90% is payload.

## Results

One run each, in Mbit/s, before any change that they prompted, and with the filter as the downlink too. The 32 cores had a load average of 60 to 125, and Chromium runs a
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

## Filling at 150 Mbit/s

| Step, Chromium without loss, each run at a load average of 20 to 100 | Stored / wire, Mbit/s | Added ping p50 / p99, ms |
| --- | --- | --- |
| The download limit becomes a window that survives one late echo ([household-yield.md](household-yield.md)) | 67 / 75 | 1 / 35 |
| The same, with the downlink in `tun_link` | 102 / 97 | 3 / 47 |
| The window grows without a plateau, and the copy count falls only while the link has a queue | 151 / 193 and 42 / 68 | 19 / 91 and 10 / 62 |
| Chosen: no plateau, and the count falls only once the received rate stops rising | 134 / 132, 184 / 167 and 165 / 171 | 3 / 74, 14 / 111 and 12 / 147 |

Stored bytes count whole packs, so over 30 s they can exceed the wire rate; the chosen runs carried about 120, 150 and 155 Mbit/s of
payload. With 0.3% loss one run gave 117 / 145 and added 35 ms at p99. Firefox gave 54 / 102 without loss, beside other tests. The
third row also added copies when the sources were the limit, and an overloaded cluster's throughput fell by 32% in the simulator.

The kernel's filter was a wrong choice for the downlink. At 185 Mbit/s of plain UDP it took the forwarding thread to 74% of a core
and added 160 ms, which the tab rightly took for a full link. I also suspected the renderer's main thread, but `top` had shown the
process total in its row. At about 130 Mbit/s the browser used 1.4 cores, and no thread more than half of one; our worker used a fifth.
So neither the driver nor the store needed a change.

The last step trades delay for rate. In the simulator (`durability`, `home_link`), rate and added p99 on 50, 100 and 200 Mbit/s links:

| | 50 | 100 | 200 |
| --- | --- | --- | --- |
| Before | 43, 43 ms | 88, 45 ms | 171, 112 ms |
| No plateau alone | 44, 51 ms | 89, 55 ms | 173, 77 ms |
| No fewer copies while the window grows, alone | 46, 63 ms | 91, 48 ms | 172, 91 ms |
| No plateau, and no fewer copies while the queue is empty | 46, 62 ms | 90, 52 ms | 180, 82 ms |
| Chosen | 44, 62 ms | 90, 79 ms | 178, 84 ms |

The catalog's three replicas fit only if tabs fill quickly, so the rate won, and the target of 50 ms was missed while filling. The
window grows to twice the necessary size while the sources limit the rate, and their backlog reaches the link when more copies
start. [household-yield.md](household-yield.md) compares the remedies in the simulator.

## Reducing the added delay

These runs used release builds on 8 reserved cores of a busy machine. Each figure is one window of 20 s, whose p99 is its tenth slowest ping.
Earlier runs on saturated cores, with debug peers, had filled at 35 to 135 Mbit/s. I suspected the rewritten fetcher and the bound on the
downlink's jitter estimate, and reverted the bound. Neither was the cause. Fresh tabs that alternated in one cluster gave:

| Filling | Stored, Mbit/s | Added ping p50, ms | Added ping p99, ms |
| --- | --- | --- | --- |
| No bound | 168, 182, 162 | 13, 18, 16 | 95, 53, 42 |
| **The downlink's jitter is at most 1.5 times the uplink's** | 191, 180, 168 | 8, 6, 5 | 42, 29, 43 |

Only the first run without the bound began with the departure of the sources, which is the harder case.

A sending tab added 61 to 82 ms. Near the capacity its limit rose by 1.5% and the next echo came a second later, so a limit that
was a few percent too high built a queue for that whole second.

| Sending, some runs beside a second benchmark | Wire, Mbit/s | Added ping p99, ms |
| --- | --- | --- |
| Before | 29.4, 29.1, 29.1 | 82, 61, 69 |
| **The same growth in steps of at most 0.3 s** | 29.1, 29.6 | 48, 33 |
| The uplink's jitter is bounded by the downlink's, and the rate at the last congestion is lowered by the queue's growth | 28.8, 28.0 | 40, 109 |
| Both | 28.1, 28.9 | 32, 36 |

The chosen row costs up to three times as many echoes while the uplink is saturated. The other changes showed no clear gain, and
a cable uplink can have much more jitter than its downlink.

## Results of the chosen controller

One whole `npm run benchmark:home` per row. Successive runs overlapped on the 8 cores, and the machine's load average reached 79.

| Browser, loss | Filling, stored / wire | Sending, wire | Added ping p99 in ms, filling / sending | TCP upload, alone / beside the tab |
| --- | --- | --- | --- | --- |
| Chromium 156, none | 147 / 182 | 26.5 | 96 / 62 | 28.9 / 24.8 |
| Chromium 156, 0.3% | 111 / 149 | 24.6 | 42 / 47 | 2.5 / 2.3 |
| Firefox ESR, none | 67 / 113 | 29.0 | 59 / 38 | 28.9 / 24.1 |

The 50 ms target is not met reliably. Five more lossless runs with the same downlink controller also filled right after the departure, four of them
beside a second benchmark. They stored 152, 127, 147, 111 and 185 Mbit/s, and added 63, 93, 71, 177 and 31 ms. In three of them the tab also sent at
nearly its full uplink for 6 s or more while it filled; I did not trace what it sent.
