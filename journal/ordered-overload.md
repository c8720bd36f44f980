# The order of work in an overloaded router

## Problem

A saturated core thread served all messages in turns. Pongs were then as late as replies, so peers replaced working routers, tabs were
taken for departed, and repair stopped. Viewers asked both routers for every seek and repeated their requests.

## Options

| Option | Result |
| --- | --- |
| Classes of connections in `FairQueue` | Not built. A ping behind a playback request on one session would wait with it |
| A queue inside the router's state machine | Not built. It cannot tell whether unread messages wait, and the simulator charges by input |
| A fixed share of time for requests | Not built. Other messages are three quarters of the work, so any share is wrong for either a premiere or a flood |
| Strict classes for seeks and playback | Not built. Playback that is starved comes back as a seek, which costs more |
| **`RequestQueue` between decoding and the node, in both drivers** | Chosen |

Reading a request costs a tenth of answering it, and the answer causes most signaling and reads. So requests wait while any client network has
waited 5 ms for its turn. That delay, unlike a connection's, does not grow under a flood from one network. Among requests the earliest due is
next: a seek at once, playback after a quarter of its spare buffer, and a hedge 250 ms later than the request that it repeats.

A viewer cancels the request at its other router when one answers, and when its read ends. It repeats none within the router's timeout of 6 s.
The earlier rule, to repeat after the ping behind the request was answered, would repeat every 250 ms now that pings come first.

With a single client network, such as a proxy, no turn is ever late, and requests are handled in the order of their arrival.

## Pings

Prompt pongs made waiting viewers ping more: each unanswered request pinged both routers every 250 ms or so. In the first row below that was 10,000 pings
a second, a third of the thread. In an experiment, a router whose seeks waited over 100 ms said so behind each pong, the viewer waited that long before the
next ping, and the router started no new warm-up of lanes. It was not merged, because 3693e7a5 limits those pings without a further message. The rows
below were measured with the experiment, and not with that commit.

## Result

Simulated: a [ninth of `premiere-30k.toml`](baseline-premiere.md) with renditions and twice the audience, one run each. No seek failed and nothing was lost.

| Version | Fault | Seed | Over 2 s, of about 6,900 | p99 in ms: cold, connected, new | Stalled | Repair p99 |
| --- | --- | --- | --- | --- | --- | --- |
| c77ad00b | None | 101 | 1,662 | 3,808, 3,430, 4,250 | 16% | 12 s |
| With fewer pings, and other changes to sessions and renditions | None | 101 | 47 | 1,800, 1,712, 1,986 | 1.5% | 21 s |
| The same | A region | 102 | 2,320 | 4,066, 4,004, 4,728 | 28% | 18 s |

The second row does not separate the pings from the other changes. In the third, cold seeks from 25 s on have a p99 of 2,605 ms, against a target of 900:
[playback requests](locating-ahead.md#result) keep the three remaining routers saturated.

`premiere-slice.toml` with seed 102, at the second row's version, has no late seek, 57% use, and a p99 of 1,216, 666 and 1,416 ms. The full sizes were not run.

## Twice the audience

With the [cheaper core thread](core-thread-cost.md#the-second-round-1000-to-2000-viewers-a-second), the ninth of `premiere-30k.toml` no longer saturates it: seed 102 has
91% use and a p99 of 1,267, 770 and 1,436 ms. With renditions and twice the audience it still collapses: 31% of the seeks take over 2 s, 30% of playback stalls,
and the busiest core thread is saturated until playback ends.

**I took that for a lack of CPU time, and it is not.** With a tenth of the cost, the same thread saturates 10 s later. In 18 s the routers then get 108,000 seek requests and
1.9 million reads from 6,700 viewers, and queue 2.9 million slices, far more than their uplinks carry. Caches and viewers hedge their late lanes at the routers,
whose uplinks are full, and an empty buffer turns each segment into a seek with a push. Why the lanes are late in the first place was not traced. That is the next step.

| Option | Result |
| --- | --- |
| A viewer that reads does not prepare | A standby sees no requests, so it takes every viewer for a waiting one. Each then requests lanes every 6 s, and reads 384 KiB of the title's opening: 7,200 requests and 2,600 hedges in 14 s. Yet stopping them gained nothing. It is in the commit "Let new seeks precede rebuffering, and stop preparing while playing", and was reverted |
| Playback remembers a router's `Busy` for 4 s, and doubles its retry delay | Half of the refusals of playback, but 50% more of caches' fills. Not merged |
| **Playback hedges after twice the reported delay** | Merged. By itself, 2,146 late seeks instead of 2,167 |
| **New seeks precede rebuffering and playback by 2 s** | Merged. The viewer marks its rebuffering, which removes the objection to strict classes above |

An 18th of the scenario with renditions and twice the audience (`cpu_factor = 6`), one run each:

| Version | Over 2 s: cold, connected, new | p99 in ms | Stalled | Routers' share of the bytes |
| --- | --- | --- | --- | --- |
| None of them, on a main that is 25 minutes older | 33, 190, 1,056 | 3,099, 3,161, 5,266 | 24% | 19% |
| Not preparing | 44, 163, 1,050 | 4,146, 3,558, 5,442 | 34% | 30% |
| **The two merged options** | 4, 26, 953 | 3,058, 2,218, 5,467 | 32% | 30% |
| Those and not preparing | 9, 29, 991 | 3,003, 2,495, 5,660 | 36% | 32% |

The first row's main was not repeated, so it is not known whether these options or other changes raised the stalls. With the file's audience, the last row's
version has a p99 of 1,184, 797 and 1,379 ms.
