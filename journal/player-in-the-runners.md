# Running the player's code in the runners

## Problem

In Chromium, most seeks on a 1.5 Mbit/s link took over 2 s, and no scenario showed it. The runners' viewers had one rendition and 50 ms
queues. They also had their own read-ahead: they shared one function with the player, `plan_read`, and requested all of `buffer_s` at
once. A change of the player's policy could not be measured at scale.

## Options

| Option | Result |
| --- | --- |
| Call more functions of `PlaybackPolicy` from the runners' loop | It gave the growing buffer in 20 lines. But the choice of a rendition, the abandonment of a slow read, upgrades and overlapping reads are state of `Stream`, so the runners would hold a second copy. Replaced |
| Generate MP4 segments that `Stream` can parse | Not tried. Modeled payloads have no bytes, and a 60 TB catalog needs them |
| **Make `Stream` generic over the writer of a chunk** | Only decryption and fragments need bytes. They moved to `MediaSourceWriter`, and the runners' writer reports a prefix length. Nothing in TypeScript had to move: the page only reports its playhead and restarts the stream |

Viewers with neither `buffer_s` nor renditions keep their sequential reads. Running `Stream` for them too would have been less code, but
its deadlines, relays and retries would have made the workload of every fault test easier. Their reports equal those of 0.3.0 to the
microsecond, in five runs that include stalls, overlapping seeks and lost packs.

**A wrong step.** Modeled revisions first got real metadata, so that `OpenTitle::open` would work. The longer header changed the timing
of every seeded run, and `announced-playback.toml` went from 0.64 to 1.02% of stalls in one seed. The viewer now builds its `OpenTitle` from
the content. So a modeled header is still too short, by about 2 bytes per segment.

## What the player's code changes

- A cold viewer waits for the header before its first read, as a browser must. That adds a round trip.
- A later segment that is read as urgently as a seek plays while it arrives. The player chooses that mode for this reason.
- The player judges a rendition by its densest segment, and the report by its mean. With `video_size_cv = 0.15` the peak is about 1.5 times
  the mean, so on 4 Mbit/s the player rarely picks the 2.2 Mbit/s that the report calls fitting.
- An overloaded router is worse than it seemed. These are seeds 1 to 24 of `busy-router-premiere.toml`, simulated:

| Viewer | Seeds over 1% of stalls | Worst | Seeks over 2 s, of 4,447 |
| --- | --- | --- | --- |
| 0.3.0's | 2 | 1.4% | 0 |
| With the growing buffer | 1 | 1.7% | 0 |
| **`Stream`** | 7 | 17.7% | 5 |
| The same with routers' CPU time | 5 | 3.9% | 4 |

With the longer header, seed 6 stalled for 56% and three seeks failed. In the run with 17.7%, routers sent 45% of the viewers' bytes
instead of 8%. The likely cause is that a player whose buffer runs low reads as urgently as a seek, which routers push. It was not traced.

## Slow links, beside Chromium

Chromium played a 4 Mbit/s film with its default renditions through release 0.3.0: 1.5 Mbit/s down, 0.5 up, 60 ms and a 200 ms queue, from
12 native tabs, at a load average of 25 to 60 on 32 cores. It sought about every 8 s, to a random time. The simulated rows have the same
link. Times are ms, and each row adds to the one above.

| | Over 2 s | Whole segment, p50 / p90 / max | Playable p50 | First bytes p50 | Stalled |
| --- | --- | --- | --- | --- | --- |
| Chromium, 24 seeks | 96% | 3,128 / 3,980 / 4,857 | 2,839 (first frame) | 1,740 | 25% of the next 6 s |
| `slow-links.toml`, that class, three seeds | 41% | 1,835 to 1,891 / 3,808 to 4,229 / 5,471 | 1,461 to 1,487 | | 1.3 to 1.8% |
| A seek every 8 s | 33% | 1,658 / 3,320 / 4,462 | 1,369 | 493 | 2.7% |
| That film's renditions, 0.57 and 0.92 Mbit/s | 56% | 2,153 / 3,927 / 5,030 | 1,648 | 758 | 6.1% |
| No NAT, and routers of 1 Gbit/s | 65% | 2,374 / 3,781 / 5,095 | 1,952 | 904 | 5.2% |
| Native tabs' SCTP (a patch) | 59% | 2,242 / 3,900 / 4,666 | 1,955 | 904 | 3.7% |
| Targets inside the segment (a patch) | 54% | 2,066 / 3,762 / 4,856 | 2,025 | 791 | 15% |

So the scenario shows the late seeks, with Chromium's p90 and maximum. On 4 Mbit/s, Chromium's median was 1,019 and 6 of 27 seeks were
late, against a simulated 832 to 859 and 4%. The seeks of up to 19 s that one earlier test saw appeared in neither.

**The median is about a third too good under Chromium's workload**, and the difference lies before the first bytes. From there to the end,
both take about 1.4 s. What the model lacks:

- **Targets inside a segment** leave less buffer, which explains most of the stalls and none of the latency. Scenarios define a target as a
  whole segment, so the patch was not kept.
- **Retransmission backoff** was the first guess, since the TCP model has none. It was wrong: `ss -ti` on the routers' sockets showed it in 1 of
  308 samples.
- **BBR's minimum RTT** is the remaining suspect. Those sockets held a median of 113 kB, or 0.6 s of the link, that a seek cannot overtake
  (p90: 193 kB), and the busy ones retransmitted 8 to 20% of their bytes. The queue never drained, so the larger minimum RTT of a viewer's
  sockets had a median of 119 ms, and the larger window of 27 packets. The model always uses the path's own RTT, and was calibrated on 20
  Mbit/s and more ([calibration](calibration.md)). It was not changed, so confirm a result for slow links in Chromium.
- **The page's download** gives a browser its first estimate of the downlink. The runners' viewers assume 3 Mbit/s, so their first seek starts
  too large on slow links, and too small on fast ones.
