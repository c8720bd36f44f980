# Measuring a tab's uplink

## Problem

Placement, the readers' plans and the tab's own pacing all use one number per tab. Too high, and the modem's queue fills. Too low,
and the tab wastes its uplink until the next measurement, an hour later.

## Options

Simulated links of 10, 30 and 100 Mbit/s, which carry about 9.6, 29 and 96:

| Estimator | Result |
| --- | --- |
| Arrival rate of the last 11 of 16 messages | Often 7 or 8 on the lossy 10 Mbit/s links |
| The higher of two such bursts | Now also 12-17 and 110: a retransmission delays the first timed message, and the rest arrive together |
| **Bytes over the time since the request, less one round trip; the maximum over several bursts** | No overestimate in the same run; a few slow links at 6-8 |

The last one is a lower bound whatever delays the messages, so taking the maximum is safe. It is tight because the second burst
finds TCP out of slow start.

## The failure at full scale

The first run with 40,000 tabs collapsed with no fault at all: copies in progress grew from 35,000 to 190,000 and 18,000 packs had
no replica after 22 minutes. Runs at 1/40 scale were healthy.

A gateway measures 12 tabs at a time. The simulator's 25 s warm-up covered all 333 tabs per gateway of the small runs, but only a
fraction of 3,333. The others were measured while they served repair, so the burst got one flow's share of the uplink, and each tab
then paced itself to that. This explanation comes from the code and the timing; the tabs' estimates in that run were not recorded.

Two changes were made together: a tab suspends playback and repair during a burst, and the warm-up grows with the tabs per
gateway. The next run held 35,000 copies in progress and a repair p99 of 24.5 s. A scaled-down run must keep the load per router,
not only the load per tab.

## Seeks behind the padding

Sweep seeds 101795 and 216450 had seeks of 2.0 and 3.2 s from a holder that had just returned. In the second, its 2 Mbit/s uplink needed 2.4 s for two bursts
of 256 KiB, which share a priority with seeks. A first burst of 64 KiB for all tabs fixed both, but lowered the median estimate at round trips of
80-120 ms from 29 to 26 Mbit/s, because slow start then looks like a long burst. It is therefore used only for a tab that has packs and is not known
to be fast.
