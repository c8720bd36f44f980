# Planning a fetch

## Problem

On `internet.toml` the cold p99 was twice its target, and some seeks exceeded 2 s. `--log blindcast_transfer::fetch=trace` prints every path, request
and slice of each interactive fetch. The slowest seeks had these causes in the fetcher:

| Cause | Example |
| --- | --- |
| The limit on bytes in flight had a wrong rate | 8 of 12 open channels got no request, and 1.2 MB took 925 ms on a 50 Mbit/s link |
| A relay took the units that were planned last | It delivered units 16 to 19 while units 0 to 7 waited for a handshake |
| Six relayed paths shared two sessions, and each looked idle | One unit was requested from the same router twice |
| A reply that was 1 ms late collapsed its path's forecast | A router read 15 of a push's 35 units again through other routers |
| A slow push counted as on time until the deadline | Three open channels were idle for 500 ms |
| A unit that the server skipped was always expected next | It was requested again after 2.4 s |

The largest cause was in the routers, which sent the end of a push below playback (egress-scheduling.md).

## Steps

Simulated, seed 3, one run each. The model of the network and the routers changed between some rows, as noted, so only adjacent rows without such a note compare.
"Internet" is `internet.toml` shortened to 45 s, most of it in the premiere. "Cold" is its cold load alone, with 300 tabs. "Slow" is that with 3 Mbit/s titles, and
downlinks of 20 and 12 Mbit/s instead of 200 and 50. Cells are the cold p50 / p99 in ms, and the duplicates.

| Version | Internet | Playable | Cold | Slow |
| --- | --- | --- | --- | --- |
| a5cbf8a | 563 / 1,262; 2.4% | 280 / 822 | 486 / 760; 6.5% | 557 / 1,370; 10.6% |
| The new window (slow-downlink.md), earliest units first, one path per router | 573 / 1,126; 2.1% | 253 / 696 | 493 / 767; 4.9% | 541 / 1,159; 6.9% |
| A pause of one round trip is not late; channels take over late pushes | 556 / 1,161; 1.9% | 231 / 696 | 485 / 763; 3.7% | 537 / 1,110; 6.2% |
| A longer pause counts three times; new placement | 544 / 1,038; 1.5% | 242 / 692 | 473 / 739; 3.6% | |
| Pushes from two routers, and padded sessions | 421 / 727; 1.8% | 187 / 531 | 399 / 651; 3.3% | |
| Channels take the far end of a push; a paced model of BBR | | | 401 / 656; 3.9% | 509 / 1,112; 5.3% |
| SCTP's growth in forecasts, and the probe of lost tails | 429 / 750; 2.0% | 195 / 546 | 400 / 644; 3.5% | |

So the fetcher mostly removed duplicates, and the routers' scheduling gave most of the time. A seek of 1 MB over new channels needs about 400 ms
whatever the planner does: 260 ms for the handshake and three round trips of slow start.

Measured alone:

- **A cache takes over another's unit by the clock, not by a forecast.** Each takeover costs a fill. `swarm.toml`'s p99 fell from 666 to 641 ms.
- **Single blocks for the part of a cold seek that is not pushed.** Cold fell from 400 / 630 to 397 / 601 ms, and the first 50 s of `repair.toml` from 388 / 694 to 373 / 591.
  Duplicates rose by half a point.
- **Requesting a relay's whole share at once.** The cold p99 of `world.toml` (45 s, seeds 11 and 12) fell from 1,473 and 1,461 to 1,312 and 1,347 ms. At 120 ms RTT, where the routers are
  overloaded, seeks over 2 s rose from 125 to 172.
- **A starved seek reads from every connected holder.** In sweep seed 910461 the caches, the routers and the probes all waited for one silent holder, while a distant one was idle for 1.2 s.
- **Keeping a fetch's last block.** Adjacent segments share one block, which is a seventh of a 0.4 Mbit/s segment. On `population-internet.toml` at 1,250 tabs,
  duplicates fell from 13.6 to 2.1%. I had taken them for hedges.

## What failed

- **Deleting the downlink probe slowed the first part** from 258 to 348 ms at 100 ms RTT. Its 24 KB had taken the session through one round of slow start.
  Routers now pad an idle viewer's sessions on purpose.
- **A slow push confirmed itself.** Its rate was the only measurement of the downlink, so the window allowed no other path: 3.1 s at 120 ms RTT, beside three idle channels.
  Units that are more than 256 KiB back in a queue are now exempt, since the end of the fetch cancels them. Exempting them for relays too raised the duplicates at 2% loss
  (19.2% against 17.8%, with other changes).
- **The same exemption for a second router, if the viewer has no peer.** At 2% loss the slowest seek fell from 4.0 to 3.3 s, and 8 instead of 7 took over 2 s. Dropped.
- **Four channels per holder for late playback.** At 2% loss the routers' share fell from 71 to 68%, and at 120 ms from 110 to 109%. Dropped.
- **Relaying at once when a viewer's offer has no public address.** In the two seeks that I traced the rule did not apply, probably because no offer was complete yet.
  Those seeks were slow because their relayed reads had a lower priority, which they no longer have.

## Not tried

A viewer at 5 Mbit/s needs about 500 ms for 134 KB from five warm channels, probably because their bursts overflow its queue. Pacing the first requests should help, but needs a rate
that is never too low.

## Not adopted: renewing a capability at its first refusal

After a failover, a seek in sweep seed 25001693 is refused as expired until it starves. A new `Locate` at the first refusal of any interactive fetch lowered that seed's slowest
seek from 2,073 to 1,706 ms. It also raised the premiere's stalls in seed 932957 from 0.58% to 2.22%, which violates P4 and was not traced. Renewing only for seeks is untried.
