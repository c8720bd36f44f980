# Parallel channels for copies

## Problem

At 75 ms and 0.3% loss, SCTP carries about 2 Mbit/s. A 16 MB pack from its last holder then takes a minute, and the chance of losing it grows with that time.

## Design

Every 1.5 s a copy with more than 6 s left doubles its channels to each source, up to 6 per source and 64 in all.

A receiver cannot tell a lossy path from a busy source: more channels gain a larger share in both cases. The source can, so its echo reply says
whether it has spare capacity. The same reply keeps a copy from moving to a relay while its source is only busy with more urgent reads.

Last replicas were at first exempt, because third replicas keep their sources busy. Under a backlog that wasted 7% of the bytes on repeated requests
([repair-backlog.md](repair-backlog.md)). The reply now also says whether traffic above third replicas takes under 60% of the uplink. Each step waits for a new reply,
because one from the channel's start predates the other copies, and needs a downlink without a queue.

**What failed.** A client's download on a 0.5 Mbit/s link opened parallel channels too, each of them then delivered nothing for 25 s, and the
download failed. A client now measures its downlink's queue first.

## Result

Simulated: a quarter of `lossy.toml` for 400 s, one seed. With these channels and the old repair scheduler, nothing was lost, repair p99 was 107 s and
1.02 times the departed bytes were copied. With the new scheduler, p99 was 91 s at 1.04 times. The new estimator and resumed fetches were part of
the same change, and were not measured apart.
