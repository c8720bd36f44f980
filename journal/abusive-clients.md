# Clients that misbehave

## Problem

An abusive client must not push other viewers past 2 s. The first release limited each session to 2,000 messages per second and to
half of the uplink, and nobody had tried it. `crates/apps/cli/tests/abuse.rs` runs ten kinds of client, 500 sessions per router from one
address, beside `seek` commands. On that release six of the ten broke the deadline, five of them in nearly every seek, and
routers grew to 3.8 GiB. [The figures](first-release-figures.md#misbehaving-clients) have both columns.

Reading the code gave the causes:

- Identities are free, so a limit per session bounds nothing, and a reconnection refills its burst.
- One step of the driver read up to 512 KiB from every ready socket, and handled all of it before any timer or write.
- Any stranger could send a 128 MiB message, and leave 192 MiB unread on each connection.
- Offers were forwarded to a tab with control priority at whatever rate they came.

## Options

| Option | Outcome |
| --- | --- |
| A cost table per message type, charged to the address | Not built. It misses decoding and whatever message is added next, and it throttles a busy but honest address while the router is idle |
| Throttling the TCP stream by bytes | Not built. A 7-byte request can cost 50 µs, and a 16 KiB block less |
| Fair queuing by measured time, with virtual clocks | Not built. A preempted thread would charge a light client 10 ms, which it would repay behind hundreds of heavy ones |
| **Round robin over addresses, 250 µs each, and over an address's links** | Chosen. It needs no weights and keeps no debt, and it slows nobody while there is spare time |

Turns protect only the router's own thread. Quotas per address protect what lies behind it: signals per addressee, locate requests
(which recruit caches), relayed bytes, and new connections. They went in together with the turns, so their separate gains were not
measured. The quotas' values are estimates of what a large NAT needs, not measurements.

## What the turns broke

1. **A fixed millisecond per step starved them.** After a mass arrival a tick takes 100 ms, so sessions got 1% of the time: 1,128
   links were refused and 114,634 challenges failed on one router. A phase that leaves work undone now gets half as long as the others
   took. Writes had the same flaw from the start, at 256 frames per step.
2. **Timers overtook replies.** The old loop read everything before any timer, which protected tabs by accident. With the budget
   fixed, 39,000 challenges still expired unread on a starved machine. The driver now reports an overload when no address has waited
   less than 50 ms for half a second. A flood cannot cause that while any other client is active. The router then blames no tab and takes
   no new copy. This change was not measured alone.
3. **One message per turn cost a quarter of the signaling rate on one core** (28,000 against 35,000 per second). I first blamed the
   context switches of the new core thread, which were 12% of the profile, and then cache misses; fixing both gained nothing
   measurable. The five offers of a batch left a round apart, so their answers no longer shared a write. With 12 messages per turn, three
   alternating runs on an idle machine gave 43,100, 40,400 and 49,400 per second, against 39,800, 48,400 and 57,500 before the turns.

## Long work on the state machine

Verifying a million-leaf manifest took the router's thread for 0.33 s, and an operator's `list` would have decoded all 16,150 revisions
there, at 4 ms each. The core now emits jobs, which the server runs on other threads and the simulator at once. A viewer's requests wait
in order while their revision loads, and a new revision is cached before the core hears of it. A reconstruction order and an archive
node's backlog still read an uncached revision on the core.

## Floods over data channels

A tab accepted 96 channels and any number of reads on them, at the priority that the reader named. With 32 misbehaving viewers on three
holders at 30 Mbit/s, the router's link was one of 97 in the round robin, and seeks took about 4 s. With cache-fill priority they failed.
Reads that did not wait for data took each tab past 1 GiB. Idle channels and handshakes did no harm, because the relay takes over.

Identities are free, so a share per peer would bound nothing. We protect the relay instead of the direct path.

| Step | Continuous reads, slowest seek | Reads without waiting, slowest seek and peak RSS |
| --- | --- | --- |
| None | 4 s, or failed | Failed, over 1 GiB |
| WebSockets get every second frame after 1 s of saturation; channels share the 384 MiB queue limit; 128 MiB may wait for the store | 0.6 to 0.7 s | About 1 s in one run and 5.1 s in the next, 670 MiB |
| Also: reads are refused above 64 MiB of unsent data, and 32 MiB may wait for the store | 0.6 s | 0.5 s, 138 MiB |

The second step passed its first runs and failed on a busier machine. It bounded memory by closing links, so the flooders reconnected, the
tab read its store at full speed for data that it then dropped, and relayed reads waited in the store's queue. The last step makes the
store's rate follow the uplink's. Its two changes were not measured apart. The check is in the multiplexer, because only it sees the queues.

Pinned to two cores that other jobs also used (load average 100 on 20 cores), the final version passed once and had one seek of 2.3 s
once; the second step had failed both times there.

## Not covered

Many addresses together against a router, a flood of a downlink, browser tabs under a flood, and a flood of the caches of a premiere.
