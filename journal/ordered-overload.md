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
