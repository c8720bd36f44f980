# The simulator's network model

## Problem

One hour of the full population has 18 million pack copies, about 250 billion packets. The same simulator has to predict seek
latency, which is a matter of a few round trips of slow start, closely enough to tune delivery on it.

## Options

| Model | Signals per 16 MiB copy | Sees slow start and priorities |
| --- | --- | --- |
| Packets | about 40,000 (estimate) | yes |
| One event per congestion window | about 300 more than below (estimate) | yes |
| **Frames from the product's scheduler, in bursts of packets** | over 1,000 (one per 16 KiB frame) | yes, and the scheduler's own faults |
| Messages on a fluid uplink, with the window computed per message | about 110, measured, control messages included | yes |
| Whole transfers at a fixed rate | a few | no; and the real fetch scheduler could not run |

The fluid model was built first. It had its own perfect priorities and rate caps, so it could not show a fault of the multiplexer or
the pacer, and it was 17% too fast under heavy repair. Frames replaced it. They agree with `bench` within 10% at p50 and p90 on
`internet.toml` ([internet-baseline.md](internet-baseline.md)), and they cost CPU time, measured on a busy machine:

| CPU seconds | Fluid | Frames |
| --- | --- | --- |
| `peak.toml` | 7 | 22 |
| `lossy.toml`, 200 s | 44 (9 million signals) | 428 (98 million signals) |

On 100 s of `night.toml` with 300 tabs, merging the bursts of long lossy flows gave 39.6 instead of 40.2 CPU seconds, far less than
expected. Running each host's signals together within the lookahead gave 34.7, with an identical report. The profile is then flat: 40% is
the harness, 9% the multiplexer, 5 to 8% Ed25519, and the rest other product code. No change to the network model alone can therefore
gain more than a factor of two.

The rest of this entry describes the fluid model.

## The fluid model

When a message reaches the head of its link, a loop plays the congestion window forward without any
event and yields the time that the message would take alone. That becomes the rate cap of a flow, and flows share the uplink.
A first sketch took the larger of the slow start time and the bandwidth time, which is too low when a transfer leaves slow start
halfway, so the loop also knows the path's bottleneck.

### Calibration

Single transfers, 40 ms and 100 Mbit/s, agreed with the native driver within 10% on a fresh channel as soon as the constants were
right: 10 initial packets, growth by half per round trip, 3 round trips of handshake. My first constants (4 packets, doubling,
4 round trips) were all wrong. At 0.5% loss the median for 1 MiB was 1,963 ms against 1,545 ms. A real sender notices a loss one
round trip later, with a larger window to halve; with that the error fell below 25%.

Whole scenarios showed more. Milliseconds, p50 / p99, with `bench` on a machine whose cores were all busy with compilers:

| Model | `faults.toml` | channel open | `repair.toml` | channel open | repair time p99 |
| --- | --- | --- | --- | --- | --- |
| `bench` | 318 / 655 | 132 | 433 / 879 | 158 | 13.3 s |
| first model | 310 / 572 | 149 | 397 / 596 | 184 | 9.2 s |
| + the three changes below | 293 / 610 | 129 | 380 / 653 | 154 | 14.5 s |
| + window grows only while data waits | 290 / 606 | 129 | 380 / 653 | 154 | 10.7 s |

- The first model's good median was two errors that canceled: it made answers wait for STUN, which they do not, and its transfers
  were too fast. Only the phase breakdown showed it.
- Acknowledgements were free. A tab that downloads at 100 Mbit/s sends 3.6 Mbit/s of them, past its pacer, which fills a 20 Mbit/s uplink.
- Full queues lost no packets. A saturated uplink now has the loss ratio at which Reno holds its share, and a downlink whose backlog
  exceeds the buffer adds a retransmission.

These three were measured together, not one by one. The last row was a wrong guess: I expected it to explain the remaining 25 ms
of the median, and it changed nothing. It stayed because it is what the transport does. The remainder is unexplained; the simulator
charges no CPU time, and those `bench` runs started their seeks up to 5 ms late.

### Where it misled

At the first commit that ran everything, `sim peak.toml` showed no stalls on seven seeds, and `bench` stalled 44% of the time:
there the caches fell behind, viewers turned to the routers, and the routers saturated for the rest of the premiere. The simulator
did show that collapse on `swarm.toml`. Near such a threshold a few percent of capacity decide the outcome, so a result from the
simulator needs headroom or a `bench` run.

The gap is widest wherever holders are busy. With one later binary, `repair.toml` gave 367 / 647 ms in the simulator and 475 / 1,168 ms
in `bench`, while cold seeks in `peak.toml` agreed within 4%. Two candidates remain untested: flows here have a smooth rate, so bursts
never collide, and real SCTP repairs only one hole per round trip after slow start has overrun a buffer.
