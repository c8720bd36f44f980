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
