# Playback of different parts of an announced title stalls on the router's uplink

**Open** for slow routers and busy tabs. All figures are simulated; it was not tried on real processes.

**Found by** a model-run simulation of [the fix for scattered hot seeks](scattered-hot-seeks-wait-for-router-uplink.md).

**Symptom.** Up to 24 viewers play different parts of an announced film of 4 Mbit/s behind one router of 30 Mbit/s, with 15 tabs of
50 Mbit/s (`announced-playback.toml`). They stalled for 2.2% on average, and not at all without the announcement.

**Causes.** The router filled the lanes for every viewer until the fills took a segment's duration, which left no time for a seek that
overtook them. It also kept one queue for all holders of a title, so many holders seemed as slow as the three of one pack.

**Fix.** A fill for one viewer relieves no holder. So faster holders serve the playback of an uncached segment if only the announcement
makes its pack hot, and the router has a backlog of fills or has given the holders one. The second viewer of that segment gets the lanes.
Each holder has its own queue.

| Seeds 1 to 24, before and after | Mean stall | Seeds over 1% | Seeks over 2 s, of 758 |
| --- | --- | --- | --- |
| The scenario | 2.2, 0.04% | 17, 0 | 0, 0 |
| A film of 2 minutes | 0.8, 0.04% | 8, 0 | 0, 0 |
| Tabs of 20 Mbit/s | 5.4, 0.05% | 23, 0 | 0, 0 |
| Tabs of 14 Mbit/s | 13, 0.4% | 24, 4 | 0, 0 |
| Tabs of 10 Mbit/s, which stall for 2.8% unannounced | 49, 18% | 24, 22 | 9, 0 |
| A router of 15 Mbit/s | 0.8, 0.7% | 7, 6 | 6, 2 |
| Three routers of 10 Mbit/s, and 45 tabs | 15, 3.8% | 24, 24 | 4, 0 |

**Cost.** Playback fills fewer caches: in the film of 2 minutes, the median seek rose from 251 to 308 ms. The mean stalls of
`premiere-few-caches.toml` and `busy-router-premiere.toml`, announced or not, changed by at most 0.02 points, and 400 sweep seeds gave the
same report.

**Still open.** The last four rows. An idle router still starts a fill for one viewer. At 10 Mbit/s that takes 0.9 s, and a seek that
overtakes it as long again.

**Not adopted.** Sending such playback to the holders beside an idle router too ended the stalls of the last two rows. But viewers who
follow each other then all read from the holders, and if those had slowed since their measurement, a segment of 2 s took 2.6 s.
That is unchanged with the present scheduler: the rule lowers the last row from 1.2–8.2% to 0–0.7% by seed, and the segment takes 2.7 s.
Applying it only to fills of over 600 ms fails the same test. [Range endpoints](../range-endpoint.md) add no uplink to a router.

**Half a segment.** Lanes are now late for playback beyond half of a segment's duration, which leaves time for the seeks that overtake a fill. Over seeds 1 to 16,
the last row's mean fell from 3.7 to 2.0%, and the worst seed with tabs of 20 Mbit/s from 1.0 to 0.1%. At 0.35 of the duration the last row has no stall, but at a third the same test fails, with 2.3 s.

**Tests.** `different_parts_of_an_announced_title_play_without_stalls` failed before the fix.
`staggered_playback_of_an_announced_title_does_not_wait_for_slowed_holders` fails with the rejected rule.
`different_parts_of_an_announced_title_play_without_stalls_behind_slow_routers` is expected to fail.
