# Locating several segments per request

## Problem

A viewer sent one locate request per segment. While it fills its buffer after a seek that is about 22 requests in 20 s, at 83 µs each on the
core thread, which is more than everything else that a new viewer costs.

## Options

| Option | Result |
| --- | --- |
| The player reads eight segments at once | Not built. It would choose one rendition and one deadline for 16 s, and a seek would discard more |
| Every playback reply has eight segments | Not built. A router finds hot packs from their requests, and a viewer with an old reply would keep reading overloaded holders. Cold playback costs a router 5% at Navalia's peak |
| Replies that end with their packs | The first version. Navalia's packs last about 30 s, so a reply had six segments on average |
| **The router adds up to seven segments, for an audience of about 30 or more** | Chosen. The player and the reader's interface do not change |

## What had to follow

- Demand counts a request once for each segment, so that a pack's score is as before.
- A cache counts its viewer for the reply's 10 s in addition to the usual timeout, and is charged all segments.
- The router's estimate of a buffer added one segment per request. It now follows media positions, so it does not depend on how many of the
  located segments the viewer plays.
- The capability has one priority. The reader lowers it once its buffer is safe, and asks again if it needs a higher one.
- The forecast of fills still sees only the first segment. A large audience needs one fill per segment, which is a small share of the uplink.

## Result

On real routers, playback requests fell from 61,900 to 11,150, and their [CPU time](core-thread-cost.md#result) from 8.5 to 1.2 s.

I assumed long packs everywhere. The small catalog of `premiere-30k.toml` has packs of about one segment, so there the change gains almost nothing,
and playback requests are 40% of an overloaded router's time. A version that crosses packs was built and not merged. In an 18th of that scenario with
renditions (simulated, one run each), it cut playback requests from over 21,000 to 9,214, but raised the peak use from 80 to 92% and new viewers' p99 from 689
to 996 ms. In a ninth with twice the audience and a failed region, it cut stalls from 28 to 9%, and late cold seeks from 25 s on from 44 to 2 of 92. One seed of
`pack_without_a_replica_gets_the_space_of_an_evicted_third_one` also failed with it, for a reason that was not found.

## Across packs

The second attempt was merged. Each later pack has its holders in the reply, and counts as hot. A ninth of `premiere-30k.toml`, seed 102, with costs about
0.8 of c77ad00b's and one run each:

| Audience | Version | Playback requests | p99 in ms: cold, connected, new | Stalled |
| --- | --- | --- | --- | --- |
| As in the file | One pack | | 1,769, 1,214, 1,983 | 6.1% of cold playback |
| | Across packs | | 1,765, 1,293, 2,159 | 4.7% |
| With renditions | One pack | | 886, 831, 892 | 0.1% |
| | Across packs | | 868, 873, 896 | 0.1% |
| Twice that | One pack | 117,746 | 3,365, 3,386, 3,939 | 18% |
| | Across packs | 50,984 | 3,977, 3,790, 4,292 | 16% |

It saves the busiest router 15 to 20% of its control messages, and by itself no latency: [the overload has another cause](ordered-overload.md#twice-the-audience).

Seed 32315 failed again, and this time I looked. At the end one pack has a single replica, one has three, and 8.6% of the quota is free, in a cluster that holds
2.2 replicas of its catalog. That is a state of [repair](../docs/known-issues.md), which the timing only selects: the same program passed with `cpu_factor` 0 and with one of 0.9 and 1.1. The seed passes
after unrelated changes, also with eight other factors. Why no eviction made room was not found.
