# late-seeks-in-splits (open)

**Found by** the project's simulations.

**Symptom.** With five router pauses in 45 s and round trips of 120 ms (`router-pauses.toml`, seeds 1 to 24), 79 of 24,075 simulated seeks took over 2 s.

**Causes that are fixed.**

- A unit with two requests got no third, although both waited for the same silent router or holder. A late seek now allows four. With
  [the late duplicates](slow-path-taken-for-slow-downlink.md), that left 49.
- The units of a lost push were planned on channels whose offers the paused router had swallowed, so the working relay got one or two per round trip.
  After its deadline, a seek now ignores a channel whose handshake is overdue by a round trip. That left 28.

**Cost.** In seeds 9 to 24, duplicates rose from 17.3 to 19.2% and the routers' egress by 4%. The median fell from 792 to 784 ms.

**Without effect.** Pinging both routers when a seek is late: 57 against 49.

**Still open.** A viewer trusts a silent push for its announced duration, here 0.8 to 0.9 s, and the other routers' fills keep reading through the paused
router until they declare it dead. Neither is a physical bound.

After later changes the same seeds had 51 late seeks, and with the fixes for premieres and sole holders 43, the slowest 3.0 s. Counts vary by about that
much with any change. Six traced seeks began as a router paused or in the failover after it. Their offers were lost or late, and the routers read the holders
through the paused router or over a new session in slow start. Four variants left 30 to 35, against 39 without them, which is within that variation: planning
at most 64 KB per round trip and holder, no larger first requests on a session, the viewer's rule for late units in routers' fills, and no delay before a
late fill uses other routers.

A router's failure during a split made 1 of 187 fresh seeds of the `wide-area-network` profile late, and 2 before those fixes. In seed 43002621 (2,042 ms) the
viewer replaced both routers during a hot seek, 230 ms away. Its last unit waited 1.2 s for a cache, and the new router, which answered another unit in 560 ms,
was asked for it only at the end. So that seek could have been in time.

At 5.5 Mbit/s, seeds 1 to 12 had 67 late seeks of 12,255, and 60 with [the cancellation of duplicates](duplicates-delay-sole-holder.md). In one traced
seek, a router's fill requested a unit through the paused router, again through it from another holder after 400 ms, and from its own tab only after 825 ms.
That tab answered in 220 ms. Delaying the forecasts of all paths of a silent connection left 53 against 59, and 47 with the viewer's rule for late units in
fills. Both are within the variation, and were not adopted.

Sweep seed 92000797 had three late seeks of one viewer, of 2,029 to 2,400 ms. One router was wiped and refused sessions, and another was cut off. In the
two traced seeks the viewer had no channel to a holder, so its only working path was one session of 223 ms with about 0.3% loss. All units were pushed on it
from the start, and five or six of 32 KB arrived about 400 ms apart, at 70 to 90 kB/s. No available path could have been in time. The seed now has other
timings and passes, which is no fix.

In sweep seed 84000343, a seek began 28 ms after three killed routers restarted, and was located only after 1,985 of its 2,142 ms. That wait was not traced.

During the work on [small seeks](../browser-seek-phases.md), `sweep-25001437.toml` had one seek of 2,771 ms on an intermediate commit, with the default `cpu_factor` and with one of
ten others. Its viewer's routers knew no holder during the split, and answered `Missing` for a second. The viewer reached one that did after 1.2 s, 234 ms away, but got the holders
only after 2.0 s, although it had a channel to one. Later commits pass by their timing, which is no fix.

**Idle channels filled the tabs.** In seed 1 at 5.5 Mbit/s, tabs rejected about 4,100 of 13,000 offers. A viewer keeps up to four channels per holder for
30 s, so the tabs were at their limit of 96, and the traced late seeks had few or no channels when a router paused. At the limit, an offer now displaces a
channel that has been idle for 5 s if its peer has another.

**Silent pushes.** A push whose router had just paused kept all its units for 550 to 715 ms beside open channels. From the seek's deadline, each idle
channel to a holder now takes a unit of a push that has delivered nothing.

| Seeds 101 to 122, before and after both | Over 2 s, of 21,930 | Slowest, ms | Duplicates |
| --- | --- | --- | --- |
| 4 Mbit/s | 38, 6 | 3,278, 2,256 | 17.5, 19.4% |
| 5.5 Mbit/s | 127, 31 | 4,769, 2,719 | 17.9, 20.3% |

At 5.5 Mbit/s the first change alone left 26 of 126 (seeds 1 to 22), and the second then 50 of 68 (seeds 1 to 44). Two more gained only without the first,
and were not adopted: removing a dead router's paths from running fills (100 of 126, then 68 of 70), and holders that do not delay repeated reads (82 of
126, then 61 of 68). The remaining traced seeks read 1.4 to 1.8 MB, lost their push, and got most channels after 1 s or waited for a slow last unit. No
bound is shown for them.

**Tests.** `offer_at_the_limit_displaces_only_an_idle_second_channel` and `idle_channel_takes_a_unit_of_a_silent_push_at_the_deadline` cover those two.
`seek_after_its_deadline_leaves_no_unit_to_overdue_handshakes` covers the second cause; the first has no test of its own.
`seeks_meet_their_deadline_under_repeated_router_pauses` is expected to fail. It has a bitrate of 5.5 Mbit/s, at which a seed has one or two late
seeks on average, and seeds 1 to 3 none without the pauses.

**One silent attempt.** In sweep seed 77400157 (4.2 s) a viewer with one session waited 4 s for its only further attempt. That attempt now gets a second beside it after 1 s, and a peer
whose only router is degraded hedges as one without a session does (`lost_standby_of_a_large_router_is_replaced_later_and_a_silent_attempt_is_hedged`). The seed already passed
before that change, with other timings. Seeds 1 to 6 at 5.5 Mbit/s still have late seeks.

**Offers that were repeated late.** In the traced seeks a router had paused within 200 ms of its reply, and the swallowed offers were repeated after 750 ms instead of 500. With that and the
[other rules for silent routers](../silent-routers.md), seeds 31 to 42 at 5.5 Mbit/s have 1 late seek of 12,000 (2,030 ms), against 3 without them. At 8 Mbit/s two of four seeds have one, of up to 2,104 ms, and two seeds without the pauses none, and the expected failure's 16 runs no longer have one, so it
now starts at 10 Mbit/s, where seed 2 has seven, and none without the pauses. The late seeks at 8 Mbit/s receive 3.6 MB, duplicates included. No bound is shown for them.

With another sequence of random draws, `sweep-25001437.toml` had two late seeks of a viewer 235 ms from its only healthy router. In the traced one, a unit waited 1.3 s for a silent cache before it was requested from a holder, to which a channel was open.
