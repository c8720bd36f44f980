# Yielding to the household

## Problem

A sending tab cut a TCP upload from 28.6 to 7.2 Mbit/s, and a filling tab raised ping from 41 to 441 ms. An uplink that was measured during an upload
stayed at 1.6 Mbit/s for an hour.

## The signal

| Option | Why not, or why |
| --- | --- |
| Timestamps in data messages, as in LEDBAT | They wait in SCTP's send buffer, 250 ms at 2 Mbit/s, and behind retransmissions |
| A channel to another tab | It includes the other household's queue |
| **Echoes to the two routers in turn** | The sessions are mostly idle. A queue counts only if both show it, which excludes a busy router and a retransmission |

The interval is inverse to the step: 1.5% once a second near the last congestion, and 15% every 100 ms far from it. In `sim repair.toml` the
busiest router's control messages rose from 394 to 442 a second.

## The uplink: a rate

In a fluid model (`access_link/tests.rs`), repair uses 96-99% of an idle link with a p99 queue of 40-50 ms, and 15-18% beside an upload. The queue was
70 ms until growth stopped at 40% of the threshold. In hidden Chromium on a busy machine, a kernel TCP upload kept 24.7 of 29 Mbit/s, and sending added 41 ms at p99.

**What failed in Chromium.** A late event loop delays both routers' echoes. The first version then cut the limit to the rate of one short interval, and raised it
only while it was in use. An uplink that carried only acknowledgements stayed at its minimum, which capped downloads at 60 Mbit/s. A decrease is now
at most 45%, and a limit returns to the known capacity without use.

## The downlink: a window

Simulated: a new tab with a 500 ms modem queue, 24 sources of 30 Mbit/s, 75 ms. Cells are Mbit/s and the added p99 delay in ms, one run each.
The first three rows sampled the delay by the tab's own echoes, those to other tabs included, which overstates it.

| Variant | 50 Mbit/s | 100 Mbit/s | 200 Mbit/s |
| --- | --- | --- | --- |
| Paced requests | 41, 122 | | 133, 200 |
| A window on outstanding bytes | 40, 49 | | 126, 55 |
| And copies are reduced only after 3 s of a full window (routers' echoes only) | 40, 77 | | 171, 134 |
| Units of 5 ms instead of 15, and a pipeline of 1.25 round trips instead of 2 | 43, 41 | 83, 151 | 153, 149 |
| And slow growth above the last congestion | 43, 42 | 84, 42 | 157, 109 |
| **And no second unit on a slow path** | 42, 40 | 86, 48 | 164, 86 |

I first paced the requests, so that one controller would serve both directions. Sources answer after different delays, so the replies came in bursts
anyway. Three more ideas did not shorten the queue at 200 Mbit/s: sampling three to ten times as often, pacing beside the window, and larger decreases.

The window grows while requests wait at a contended source, and is too large once they move to idle ones.

## The queue that passed for jitter

A trace of the controller showed a standing queue of 13 to 39 ms. The threshold is 8 ms and twice the jitter. Replies arrive in bursts, so
the tab's own queue drove the jitter estimate to its 10 ms maximum, and the threshold to 28 ms.

The same simulation, one run per cell. The p99 varies by about 20 ms between similar links.

| Variant, each alone | 200 Mbit/s | With 0.3% loss | 100 Mbit/s, 30 ms of jitter |
| --- | --- | --- | --- |
| Before | 176, 80 | 127 | 84 |
| The window is at most the received rate times the lowest latency and 40 ms | 169, 62 | 80, 120 | 64, 69 |
| Requests are paced at 92% of the rate at the last queue | 143, 42 | | |
| No allowance for jitter near the rate at the last queue | 169, 43 | 49 | 49 |
| No allowance after five delayed echoes in a row | 172, 82 | 118, 175 | 77, 69 |
| The downlink's jitter is at most 3 times the uplink's | 168, 112 | 130, 167 | 84, 71 |
| **At most 1.5 times** | 171, 45 | 139, 169 | 70, 68 |

On links of 50, 100, 190 and 210 Mbit/s the chosen variant took the delay from 62, 50, 91 and 68 ms to 50, 36, 55 and 53, for 1 to 6% of the rate.

Bounding the window by the received rate was the obvious remedy. But bytes that wait behind a retransmission or at a source need window
too, so it costs a third of the rate under loss. I first chose the fourth row from its lossless figure, and it was on the main branch
briefly: one false congestion fixes a low capacity, and the tab stays there. With loss, the delay still misses the target by far.
