# Limiting a viewer's bytes in flight

## Problem

On real processes the slowest seeks came from viewers with slow downlinks, and were far slower than in the simulator. A test
scenario isolates that: 80 tabs without churn, and viewers at 500, 50 and 20 Mbit/s who seek 7 times a second for 60 s. The slowest
seeks received 10-40% duplicate bytes.

The existing limit took the highest rate in any 40 ms, and never went below 384 KiB. Slices of 12 channels complete together, so that
rate can be several times the link's. It also limited requested bytes, although a channel in slow start has only a fraction of
those in flight.

## Options

`bench`, one run each, p50 / p99 in ms:

| Limit | 500 Mbit/s | 50 Mbit/s | 20 Mbit/s | Routers' share |
| --- | --- | --- | --- | --- |
| Requested bytes, from the peak rate | 232 / 370 | 407 / 885 | 931 / 1,557 | 4.4% |
| The same in the simulator | 217 / 285 | 380 / 642 | 674 / 1,220 | 4.1% |
| **Modeled bytes in flight, from the rate since the first request, with 35 ms of queue** | 231 / 331 | 413 / 567 | 729 / 1,245 | 2.3% |
| The same with 21 ms of queue | 243 / 399 | 429 / 749 | 808 / 1,603 | 2.4% |

In `sim peak.toml` (12 seeds) the mean p99 fell from 611 to 581 ms and the p50 rose from 286 to 292 ms.

## What failed

- **Learning the limit from caches.** The first viewers of a burst wait for fills, and took that for a slow downlink. Their playback
  then requested a few lanes at a time, each of which waited for its own fill: 27% stalled in the burst test. Only holders now
  establish the limit.
- **Relaying during the handshake when the downlink is the bottleneck** gained 2-5 ms of simulated p99, because the routers have no
  credit left for it. Dropped.

## The first seek

With that design a first seek had no limit, and a premiere's viewers never got one, because they read only caches. In the population
runs the 5 Mbit/s viewers set the p99. A trace of every request and slice showed two effects. Four or five channels each carry one
unit, so all units arrive together after 230 ms; the planner takes every path for late and duplicates them through the router, on the
same downlink. Five channels also overflow the queue, and one of them then waits for a retransmission.

The runs below are `bench` with `population.toml`'s links and bitrates, 500 tabs, 2 routers, 300 premiere viewers and 20 cold seeks a
second, on a shared machine. Times are p99s in ms.

| Option | Seeds | Cold | Premiere | Routers' share |
| --- | --- | --- | --- | --- |
| Before | 11, 12 | 829 | 732 | 14.5% |
| Units of one block for short seeks, so that progress shows earlier | 11, 12 | 877 | 766 | 14.0% |
| No duplicate while all paths are late together, and earlier ones for the last unit | 11 | 718 | 782 | 12.5% |
| The true rate, given to the viewer as an experiment | 11 | 565 | 619 | 9.6% |
| The true rate and the second option | 11 | 589 | 635 | 10.7% |

Smaller units only caused more duplicates. Without duplicates the lost packets remained. So the rate has to be known in advance, and I
built the measurement that I had rejected: the gateway sends a marker and 12 KB, and the viewer times the gap. A router under 64 Mbit/s
sends no padding, so it cannot be mistaken for the downlink. In these runs the viewers connected 20 s before the first seek:

| Option | Cold, seeds 11-13 | Premiere | Routers' share |
| --- | --- | --- | --- |
| Probe ignored | 845, 861, 837 | 815, 627, 878 | 15.3% |
| Probe | 758, 646, 611 | 636, 592, 639 | 8.2% |
| **Probe, and the limit rounded to the nearest unit instead of up** | 602, 688, 563 | 585, 513, 585 | 7.7% |

Rounding down must apply only to a probed rate. On the rate of a fetch it raised a simulated p99 from 660 to 694 (`navalia.toml` at 1/40 with
25 Mbit/s uplinks, three seeds).

A second scenario had 3 Mbit/s titles, 80 tabs, and 240 viewers at 500, 50, 22 and 12 Mbit/s. It showed a side effect: a limited fetch is late by
plan, so it relayed half of its bytes, which a full downlink cannot use. Relays now wait until the downlink could have delivered the rest.

| Version | p99, seeds 11-13 | Slowest | Routers' share |
| --- | --- | --- | --- |
| No probe | 1,598; 1,544 and 1,422; 1,397 | 2,101 | 6-14% |
| Probe | 1,244 and 1,435; 1,619, 1,348 and 1,297; 1,181 and 1,254 | 2,067 | 3-18%, and 40% once on a saturated machine |
| **Probe, and no relay before that time** | 1,282; 1,427; 1,097 | 1,780 | 3-6% |
| The same, two round trips later | 1,326; 1,335; 1,196 | 1,823 | 2-5% |

The first version followed 12 KB with 22 KB, to recognize a sender that paces. The link shaper's TCP window did not double in between, so
the second probe took a round trip, and only the slowest viewers got a result. Two probes of 12 KB should recognize pacing as well,
because a paced rate follows the window; that has a unit test, but no run against a kernel that paces. Timers add about 1 ms, which is
subtracted. Some 50 Mbit/s viewers behind a 100 Mbit/s router probably still measure 25; their p50 and p99 did not change (218 and 340
before, 221 and 336 after), and a faster fetch discards the probe.

A viewer that reads as soon as its title is open is not probed until it is idle, so `blindcast seek` and the first segment of a resumed
film gain nothing.

## A wrong rate confirmed itself

In a `peak.toml` run on a busy machine, fast viewers took 4 s and had one or two units in flight throughout. A rate that is too low
limits the fetch, and a limited fetch on new or lossy channels never measures a higher rate. I had tested the limit only on links that were slow,
never on fast links that look slow. There were two sources of wrong rates:

- **Loss and long round trips.** Any fetch that took 4.5 round trips from fast holders established the limit.
- **The router's queue.** The marker overtakes the padding of other viewers. When hundreds connected together, 52 of 659 viewers with at least
  50 Mbit/s measured less than 10, and their pairs agreed because the queue was steady. Routers now space the probes, which left 3 of 665.

`sim`, `peak.toml` shortened to 45 s, 6 seeds; mean p99 and the slowest cold seek in ms. "Heavy loss" is 2% on the first link class, 1% on the
second and 120 ms on the third. "Long RTT" is 80, 100 and 120 ms. "0.5%" is the loss on the second and third.

| Option | Probe forced to 4 Mbit/s | Heavy loss | 0.5% | Long RTT | Unchanged links |
| --- | --- | --- | --- | --- | --- |
| Before | 715; 4,059 | 2,516; 5,238 | 761; 1,485 | 1,690; 2,710 | 596; 823 |
| A: the rate is at least the fetch's length per second | 624; 1,176 | 1,908; 2,817 | | | |
| B: a fetch may request the bytes that are 3 round trips overdue | 715; 3,601 | | | | |
| A, and B after 8 round trips | | 1,804; 2,209 | 777; 1,183 | 1,574; 2,046 | 596; 823 |
| **The same, and a fast probe is a lower bound** | | 1,448; 1,841 | 741; 1,189 | 1,215; 1,513 | 592; 823 |
| No limit | | 1,366; 1,782 | 655; 971 | 1,196; 1,519 | 619; 786 |

On real processes, no limit is worse without loss (p99 777 against 570) and on slow links (1,606 against 1,219). B after 3 round trips cost the
12 Mbit/s viewers 200 ms of p99. After 8 it still cost them 300 in another series, because a probed rate is rounded up and so bytes fell
overdue on a full link; B now uses only lower bounds. The probe's point estimate in place of its lower bound gained 17-86 ms under loss and lost
55 without it.

The chosen version against 0dfad38: `bench` on an idle machine, the same scenario with 400 tabs and 120 premiere viewers, old and new side by side, four new
seeds (eight for the last row):

| Links | Cold, before | After | Premiere, before | After |
| --- | --- | --- | --- | --- |
| Heavy loss | 2,965; 5,469 | 1,564; 2,213 | 3,798; 6,627 | 1,103; 1,715 |
| 0.5% | 776; 2,584 | 764; 1,076 | 610; 781 | 596; 1,276 |
| Long RTT | 1,546; 1,946 | 1,275; 1,772 | 1,054; 1,215 | 1,130; 1,485 |
| Unchanged | 593; 934 | 643; 778 | 528; 696 | 509; 658 |
| Those of `population.toml`, 500 tabs | 615; 979 | 616; 805 | 510; 644 | 502; 662 |
| 500, 50, 22 and 12 Mbit/s, 80 tabs | 1,245; 1,643 | 1,264; 1,988 | | |

An earlier series with unchanged links had the opposite sign (594 before, 570 after). The model still overstates what a lossy channel has in
flight, which is the remaining gap to no limit.

The full `peak.toml`, alternating with 815b2eb, which has no probe; p99 of seeds 2, 3 and 4:

| Version | Cold | Premiere |
| --- | --- | --- |
| 815b2eb | 573, 545, 603 | 732, 442, 518 |
| 36c6d56 | 578, 549, 628 | 749, 489, 535 |

So the fixes did not remove the premiere's loss of about 20 ms that came with the probe. About 1% of the viewers still measure 20-30 Mbit/s on a
link of 50 or more, which would be enough to set the p99. That explanation is untested.
