# Playback on a 1.5 Mbit/s downlink

A default upload stalled on a 1.5 Mbit/s downlink. Four fixes based on queueing delay failed, and one based on the rate is adopted.

## Cause

The fetcher predicts each path alone. On a saturated downlink every path is overdue, so queued units
are requested again on idle paths, mostly relays, and each duplicate delays the other units. The
receive window does not prevent this: it covers only seeks, has no rate in a viewer's first seek
without a probe, assumes that a seek takes at most 1 s, and is lifted after 500 ms without progress.

## Options

Each option suspends duplicate requests after evidence of a queue at the downlink. The suspension
lasts for the requested bytes' transfer time at the measured rate of all paths (twice that in B to D).

- A: the evidence is a router's echo reply that measures a queue. The replies wait in that queue, and
  arrived up to 2 s late, after the duplicates were sent.
- B: an echo that no router has answered in time is also evidence. Paused routers look the same, and
  a seek took 2.64 s in the test that pauses four of five routers.
- C: B, but the suspension ends when no slice arrives in twice the transfer time of the paths' next
  units. Another case of that test took 2.63 s, which was not traced.
- D: B, but for seeks only after a reply has measured a queue once. That test passes, and the first
  seek has duplicates again.

The simulated viewer reads eight 2 s segments in sequence with `PlaybackPolicy::plan_read`. The video
has 0.65 Mbit/s, the limit of 360p, which is a default upload's smallest rendition. The three links
have an RTT and a buffer of 40 and 50 ms, 40 and 300 ms, and 100 and 1,000 ms.

Chromium played the 360p rendition of a default upload for 24 s, after its first 2 s. The three links
have an RTT of 60 ms, 40 ms, and 100 ms with 0.3% loss. These are single runs on a busy machine with
debug servers. A dash means not measured.

| Option | Simulated stall, s | Received per distinct block, first link | Chromium stall, s | P4 with paused routers |
| --- | --- | --- | --- | --- |
| None | 1.76, 2.68, 0 | 1.75 | 4.3, 5.6, 7.4 | - |
| A | 0.82, 0.84, 0 | 1.36 | - | - |
| B | 0, 0, 0 | 1.09 | 0.1, 2.5, 5.2 | violated |
| C | 0.05, -, - | 1.18 | - | violated |
| D | 0.82, -, - | 1.32 | 6.1, 5.0, 7.3 | kept |

At 0.3 Mbit/s the unchanged fetcher does not stall in the simulator, and receives 1.41 blocks per distinct block.

B and C violate P4, and D gains nothing in Chromium. B and D differ only in seeks before the first
measured queue, so those seeks appear to matter most. B needs evidence that distinguishes a full downlink
from paused routers. Echoes on the data channels could provide it, and were not tried.

## The adopted design

Delay cannot tell a full downlink from a paused router in time, and a fair-queueing home router shows none. Delivered bytes can. The receive window assumes that the
downlink is only as fast as the highest rate that it has delivered, and at least 1.2 Mbit/s. It has two effects:

- The probe timeout includes the time in which that link carries one unit of every sending path. A single silent push then times out after about half a second, and five
  paths that share 1.5 Mbit/s are given over a second.
- Other duplicates wait until that link would have carried all outstanding bytes. If the sources are the limit, the rate falls as fast ones finish, and the link looks idle.

First requests are never limited, so a low estimate rises with the next fast source. The limit on bytes in flight, the downlink probe and the echoes during seeks are deleted.

In the simulated test above nothing stalls, and P4 holds with four of five routers paused. The three links received 1.07, 1.15 and 1.11 blocks per distinct block, most of it
the block that adjacent segments share. With that block kept (fetch-planner.md), the test requires less than 1.1.

Two details each cost a failed run. The allowance must not shrink when other paths finish, because the last path has waited behind them. And the test for an idle link must use the
lowest round trip of all paths, because a session's own was measured behind the queue.

## The second segment in Chromium

With that design, `benchmark:playback -- 1.5-mbit` still stalled in 2 of 4 runs. A log of each read in 16 further starts (6 s each, four viewers at a time, debug
servers on a busy machine) had 3 stalls and two causes, both in the player.

- In 5 starts a late unit held back the first segment's verified prefix, and the player limited its estimate to about 0.6 Mbit/s for the next reads. It read them as seeks,
  and their pushes delayed the next `Locate` by a second. Two of these stalled. The limit now rises with the read's progress. With this change alone 0 of 16 starts stalled.
  Raising it at the read's completion would be too late, because the next read starts before that.
- In one start the estimate was 1.56 Mbit/s, so the second segment was read in 480p, over new channels and with 2 s buffered. A switch to a larger rendition must now fit in
  the buffered time. A unit test covers this; it is too rare for these runs to measure its gain.
