# Pacing a tab's uplink

## Problem

`bench repair.toml` had a seek p99 of 1,398 ms against about 620 without churn, and the simulator showed no such tail. I suspected
that bulk fetches kept too many bytes outstanding. Counters in the link shaper showed something else: tabs dropped 1.3% of the
packets at their own uplink queue, and had 3,786 retransmission timeouts in the run, each of at least 400 ms. Three things
bypassed or defeated the pacer:

- Seeks were not paced. Four channels in slow start overflow a 50 ms queue in their fourth round trip.
- Acknowledgements were not charged. A tab that downloads at 200 Mbit/s sends 8 Mbit/s of them, on a 20 Mbit/s uplink.
- An overstated round trip overstated the measured uplink: 1% of the tabs paced above 1.22 times their link, and those dropped 5%.

## Options

`repair.toml` at half size (60 tabs) for 70 s, one run each, side by side on a busy machine. Both rows have the new measurement,
which is the lower of the rate since the request and the rate since the first message.

| Pacer | Seek p50 / p99 / max | Dropped | Timeouts | Repair bytes |
| --- | --- | --- | --- | --- |
| Seeks and acknowledgements bypass it | 577 / 1,199 / 1,439 ms | 0.96% | 1,254 | 1.17x |
| Seeks lead by at most 25 ms; acknowledgements are charged (102d0a3) | 518 / 965 / 1,015 ms | 0.36% | 672 | 1.03x |

The two changes of the second row were not measured apart. Further variants, for 100 s on an otherwise idle machine, one run each.
The control run's own line was cut from the output; its five slowest seeks took 701 to 931 ms.

| Variant (none kept) | p50 / p99 / max | Mean of the slowest 20 | Dropped |
| --- | --- | --- | --- |
| 16 KiB instead of 64 KiB of unsent data per channel | 394 / 679 / 1,067 | 672 | 0.28% |
| Repair pauses for 250 ms at a seek's offers, and for 80 ms after its frames | 392 / 664 / 1,127 | 664 | 0.19% |
| Repair at 82% of the uplink instead of 92% | 398 / 743 / 1,091 | 697 | 0.08% |
| No churn | 369 / 508 / 613 | 500 | 0.10% |

None of them is clearly better. Of the control's five slowest seeks, the two worst had 3 and 4 paths, which means one holder. So
the rest of the gap is missing replicas and not queueing, and faster repair is the remedy (repair-storms.md).

A lead alone leaves a long seek at 88% of the link. Seeks are therefore charged 1/1.12 of their bytes (f1262b8).

## Relays are not extra capacity

The scheduler gave a relayed path the holder's full rate, beside the direct channels to the same holder. Relayed bytes slowed the
channels, which moved more bytes to the relay: the slowest simulated seeks relayed 1.5 MB of 2. A relay's prediction now includes
everything that is planned on its holder. In `sim repair.toml` (12 seeds) the routers' share fell from 4.2% to 1.7%, and the mean
p99 from 637 to 618 ms.

## At full size

`bench repair.toml` at f1262b8 on an idle machine, seeds 3-5, had a p99 of 1,167, 1,121 and 1,338 ms, against 564, 581 and 598 without
churn, and one seek of 2,361 ms. The slow seeks had lost handshake packets. At 8ba8329 seed 5 had 802 ms, with 0.05% of packets
dropped, and at aa26716 the three seeds had 729, 730 and 786 ms. I did not isolate the cause; the likeliest is 09ae823, since until then a reconstruction read 12 packs at once on each of several
tabs at playback priority.

More variants at half size, 80 s, on separate 8-core machines that were 80-90% busy. Cells are the mean of the slowest 20 seeks in ms,
and repair bytes. One run each, so differences under 100 ms mean little.

| Variant (none kept) | Seed 4 | Seed 5 |
| --- | --- | --- |
| Default | 821, 1.19x | 765, 1.03x |
| No further slots for short packs | 793, 1.09x | |
| Seeks charged in full | 716, 1.04x | |
| Repair downloads limited to 4 times the uplink | 723, 1.00x | |
| 16 KiB of unsent data per channel | 915, 1.12x | |
| Repair pauses for seeks | 647, 1.06x | 967, **1.75x** |
| The pause, and the download limit | | 640, 1.00x |
| The pause, and seeks charged in full | | 681, 1.05x |
| All three | | 688, 1.17x |

The pause gains about 100 ms, which would nearly reach 1.2 times the latency without churn. It also takes capacity from repair, and one
of its five runs fell into a storm. Durability comes first, so the target stays missed. What remains is about 6 ms of queue behind
repair's 16 KiB frames in each of a seek's round trips, and the tenth of all packs that lack a replica at any moment.
