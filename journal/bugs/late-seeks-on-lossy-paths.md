# late-seeks-on-lossy-paths (open)

**Found by** the project's simulations, and traced by an independent model-run test of seeks.

**Symptom.** Seeks exceed 2 s with 1% loss, or with 0.3% and round trips of 200 ms.

**Partly fixed** by [the late duplicates](slow-path-taken-for-slow-downlink.md). The table compares e344238 with all of these changes to the
viewer, in simulation. Percentiles are means over the seeds, in ms. `lossy.toml` has seeds 12 to 15, 10 titles and 100 viewers, and 60 tabs for 200 s
or, at 200 ms, 40 tabs for 60 s.

| Scenario | Over 2 s | p50 | p99 | Stalled, worst load | Duplicates | Routers' share |
| --- | --- | --- | --- | --- | --- | --- |
| `internet.toml`, seeds 1 to 4 | 0, 0 of 7,144 | 376, 377 | 799, 795 | 0.42, 0.45% | 2.1, 2.1% | 14.6, 14.5% |
| `lossy.toml` | 0, 0 of 1,592 | 711, 720 | 1,277, 1,216 | 0.03, 0.02% | 7.1, 7.1% | 15.4, 15.4% |
| The same with 1% loss | 44, 19 of 1,592 | 1,088, 1,080 | 2,482, 1,979 | 4.9, 5.5% | 11.8, 11.9% | 43.8, 44.2% |
| The same with 200 ms | 181, 170 of 509 | 1,874, 1,874 | 2,847, 2,720 | 28.6, 27.4% | 14.2, 14.2% | 60.2, 60.6% |

**Both sessions from the start.** Routers below 400 Mbit/s read one session per holder, and added the second only 500 ms after the deadline. They now
plan both, and still read through another router only what their own tabs would deliver late. The second figures include the fixes of
[the premiere](premiere-saturates-router-uplink.md), which leave the routers room for that.

| Scenario | Over 2 s | p50 | p99 | Stalled | Routers' share |
| --- | --- | --- | --- | --- | --- |
| 1% loss, seeds 12 to 23 | 45, 12 of 4,784 | 1,077, 949 | 1,933, 1,696 | 4.5, 3.7% | 43, 50% |
| 200 ms, seeds 12 to 17 | 265, 145 of 761 | 1,867, 1,709 | 2,785, 2,554 | 27, 27% | 62, 68% |

**Canceled duplicates.** [Their cancellation](duplicates-delay-sole-holder.md) frees the sessions that loss limits. With 40 tabs for 60 s, and together
with [the change to the measurement](queued-bursts-distort-uplink.md), the late seeks fell from 95 to 76 of 509 at 200 ms (seeds 12 to 15), and from 51
to 39 of 761 with 1% loss on every link class (seeds 12 to 17). The remaining ones were not traced.

**Still open.** At 200 ms the holders' sessions in a traced seek carried one to five units of 32 KB per round trip, and channels delivered from 1.7 s on.
After two round trips, six sessions of one unit each carry 1.5 MB by 2 s, so only the largest segments are near a bound. A router still plans by the holders'
advertised uplinks. Planning at most 64 KB per round trip and holder left 105 instead of 133 late seeks at 200 ms, and 7 instead of 6 at 1% loss. That
constant suits only this model of loss, so it was not adopted.

**An earlier attempt.** Adding fallback sources and second sessions as soon as a forecast is late halved the late seeks at 1% loss (seeds 12 to 23: 27 against
56 of 4,784). But those of `router-pauses.toml` rose from 28 to 48, and seed 2 of `internet.toml` stalled for 1.36% instead of 0.95%, which breaks P4.
That seed had 0.80% at e344238.

**Without effect.** Giving routers' fills the viewer's rule for late units: 179 late seeks against 168 at 200 ms, and 7 against 6 at 1% loss.

**A working session was replaced.** In sweep seed 77100189 (2,114 ms), a new session started 67 ms after the viewer had pinged its gateway, 170 ms
away. The unanswered ping counted as a failure, so the viewer closed the session that carried its push. A ping now counts only after one round trip.
With that change alone, the same seek starts at the same instant with the same paths, and takes 921 ms.

**A busy standby was never asked again.** At 2% loss, a viewer without peers read one session for 7.9 s, because its second router had refused two optional
reads. Its late reads of a cold pack are no longer optional. In seeds 1 to 32 the slowest seek fell from 6.6 to 4.5 s. Repeating optional reads gave 9.1 s.

The table shows both changes with those for [router pauses](late-seeks-in-splits.md), before and after, from seed 101, with 40 tabs for 60 s.

| Scenario | Over 2 s | Slowest, ms |
| --- | --- | --- |
| 1% loss | 7, 6 of 5,805 | 2,644, 2,295 |
| 2% loss | 121, 92 of 3,819 | 5,084, 3,328 |
| 200 ms | 616, 551 of 3,819 | 3,150, 3,151 |
| Downlinks of 7 Mbit/s | 581, 589 of 1,956 | 4,057, 4,276 |

**Not adopted.** Giving every idle channel a late unit, whatever the forecasts, left 498 of 572 late seeks at 200 ms and 110 of 145 at 2% loss. But on
downlinks of 7 Mbit/s, stalls rose from 6.3 to 6.8%. Late copies beyond the receive window gained nothing at 200 ms, and raised the late seeks on those
downlinks from 300 to 405.

**Silent routers and caches.** In sweep seed 83000637, a push stopped at 556 ms, and an open channel got its first request at 1,325 ms. In 83000093, a unit
waited 1.5 s for a cache beside an idle router. Once a seek is late, idle paths now take the units of a router or cache that has been silent for a round trip,
if the receive window has room. Of 1,000 wide-area seeds, those with a late seek fell from 8 to 5. The lossy scenarios did not
change. Ignoring the window left 258 of 297 late seeks at 200 ms, but failed the test of a slow downlink.

The five are 83004669, 83006941, 83015069, 83023261 and 83029373, with 2.1 to 3.6 s. In the first two, a distant router was silent, the others answered
`Missing`, and a channel, if any, got one unit at a time. The others were not traced.

**One bound.** A traced viewer without peers at 200 ms got about 80 kB/s on each of its two sessions. Its 1.1 MB needed 7 s at best, and took 10.

**Tests.** `new_session_replaces_a_pinged_gateway_only_after_its_round_trip` and `late_cold_seek_without_peers_reads_from_a_busy_standby` cover the first two changes, and
`late_seek_requests_the_unit_of_a_silent_cache_on_an_idle_path` the third.
`slow_routers_read_both_sessions_of_a_holder_before_a_seek_is_late` covers the second sessions.
`seeks_on_long_lossy_paths_meet_their_deadline` is expected to fail.

**With [one cost for all requests](../fetch-cost-model.md)**, a longer warm-up and two senders, the late seeks at 200 ms fell from about 44 to 10 per seed, and stalls from 19 to 8%. At 1% loss the late seeks did not fall.

**With [the downlink's load](../downlink-load.md)** and the other changes of that time, on seeds 4101 to 4103 with 375 seeks: late seeks fell from 37 to 17 at 200 ms, and from 1 to 0 at 1% loss.
At 2% loss they **rose from 12 to 29**, although seeds 1 and 2 had fallen from 20 to 10 of 275, and stalls rose from 42 to 48%. Without slowness from slices it had 37 late seeks and 39%, so that explains
only the stalls. In the late seeks at 200 ms, both routers read the same six sessions of the holders, which also carry playback, and their fills request most units twice. Channels deliver from 1.4 s on.

**At 2% loss the main cause was [one channel per holder in playback](../channel-count-and-first-blocks.md)**, which is fixed (`playback_opens_the_channels_that_a_lossy_path_needs`). That entry has what remains.

**With [single blocks and fewer copies](../cold-seek-tail.md)**, late seeks fell from 48 to 24 of 854 at 200 ms, and from 9 to 4 of 500 at 2% loss. The three slowest of a traced run at 2% loss had no UDP. Both of their routers read
the same six sessions, which loss limits to about 1.4 MB/s together by calculation, and the viewer received 20 to 35% twice. If no viewer has UDP, a third of the seeks are late.
