# A mass closure leaves packs without a replica (limit)

**Found by** a model-run audit of this journal: [mass-closure.md](../mass-closure.md) and [repair-overload.md](../repair-overload.md).

**Fixed part.** Lost packs took turns for the decoders, whatever their stripes had lost. Each coordinator now queues them, and spends
free decoders on the stripe with the fewest spare parity packs. The order holds within a coordinator, not between them. The test is
`stripe_that_is_nearest_to_loss_is_decoded_first`. It has not been measured on `navalia.toml`.

**The limit.** `churn-burst.toml` lost 9.0% of its chunks before that change and 9.2% after it, in one simulated run each, against 5.6%
for an ideal scheduler. In the first run every stripe lacked at least 11 packs, far beyond its parity, and 36 chunks were reconstructed, so
no order of decoding matters there. The burst removes replicas over twice as fast as all uplinks can send them.

**Where the gap comes from.** All figures are simulated, for seed 12 with 10,404 packs, one run each. Unrelated changes move the result
by about 20 packs. A pack-level model replayed the traced run's initial placement, arrivals and departures.

| | Lost when the burst ends | At the end |
| --- | --- | --- |
| Model: one copy per source, at 89% of its uplink | 424 | 456 |
| The same at 82% | 531 | 599 |
| At 89%, with one copy per 8 Mbit/s and at least two | 599 | 638 |
| The system | 715 | 942 |

- Slow uplinks are not idle: tabs with 10 and 30 Mbit/s send at 91 and 89% of their links. Destinations have free slots throughout.
- Third replicas do not displace last ones: no sample of the burst had a tab with a last replica that was sending none.
- Concurrent copies are unfinished when a tab departs, which explains about 180 packs. One copy at a time fills only 82% of an uplink,
  which costs nearly as much.
- Placement gives every pack the same total uplink, for seeks. Tabs with 100 Mbit/s therefore hold 3,100 replicas after the burst, against
  6,500 in the model, and send at 77%. Those with 10 Mbit/s have 613 last replicas, against 259, and take long to send them.

| Attempt, by itself | Lost when the burst ends | At the end |
| --- | --- | --- |
| Half as many copies from a saturated source | 735 | not run |
| One copy per source, and one more per 40 Mbit/s | 695 | 909 |
| That limit for last replicas only | 677 | 892 |
| A source sends its last replicas in the order of their first reads, for up to 30 s | 669 | 898 |
| That order for all copies, for up to 600 s | 701 | 942 |
| Eight times the queue advance for packs with a slow holder | 717 | 972 |
| Eight times the weight of filling by uplink | 709 | not run |
| That weight, and no cost for the holders' uplinks, from the initial placement on | 695 | 798 |
| The last row, with the queue advance and the limit and order of last replicas | 693 | 786 |

A last variant used that weight, and ignored excess uplink, only while over 10% of the packs lacked a replica. It lowered the lost chunks
from 9.2 to 8.6%, and on two fresh seeds from 5.0 to 4.7% and from 5.8 to 5.1%.

None was kept. None comes near the model, and those that gain most weaken the spread of uplinks and NATs on which seeks rely, which was not
measured on the larger scenarios. An archive prevents the loss.

**Bound.** No scheduler keeps every pack. The best model above, which sends one copy at a time at 89% of every uplink and knows the whole
directory, loses 456 of 10,404 packs (4.4%). The gap from there to the system's 9% is not a limit, and was left, because closing it would
still lose films. Packaged routers [require an archive](../required-archive.md) instead.

[repair-backlog.md](../repair-backlog.md) later found wasted bytes that this analysis missed, and lowered the loss to 7.1%.

## A small cluster has such closures by chance

`returning-fans.toml` with 30 tabs, 12 titles, exponential sessions of 300 s, no returns and no archive loses chunks under 0.3.0's repair. In seed 2
the tabs fall from 30 to 19 within 144 s, their free space reaches zero, and the first 28 packs lose their last replica. More follow while the
few new tabs are filled. These are single simulated runs of 720 s at `baseline-0.3.0`, with 21,600 chunks:

| Variant | Lost chunks | Times that a pack lost its last replica | Repair's p99 in s |
| --- | --- | --- | --- |
| Unchanged | 984 | 189 | 239 |
| Twice the quota | 134 | 73 | 244 |
| Ten times the link rates | 0 | 76 | 136 |
| One archive of 100 Mbit/s | 0 | 180 | 212 |

The loss follows the space and the link rates, and an archive prevents it, so it is this limit.
