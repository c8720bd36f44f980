# The native driver and its link shaper

## Problem

The same driver must serve a router with thousands of connections on one core, a tab in a few MiB, and hundreds of viewers
in one process. Benchmarks need shaped links without privileges, and this kernel has no netem. All figures are from a busy
32-core VM.

## One task per node

The usual tokio design has a reader task and a writer task per connection, with channels to the state machine. Messages in
those channels cannot be overtaken or discarded, and each hop is a wake-up. Here one task owns all sockets; each WebSocket
has its own waker, so a step polls only ready links, and it writes each link once per step. The usual design was not built.

| One core, 5,000 connections, 500-byte descriptions, alternating runs | Offers and answers per second | KiB per connection |
| --- | --- | --- |
| aquatic_ws 0.9.0 | 16,663 and 15,588 | 29 |
| The router | 38,051 and 38,297 | 21 |

The load pattern is the same (200 batches of 5 offers in progress), but each server has a generator for its own protocol.
Two earlier runs of the router, which had only 0.64-0.70 of its core, gave 40,105 and 40,332.

An idle tab has one thread and 2.4 MiB of anonymous memory, and wakes about once a second.

## Shaping in the process

A datagram waits only at its sender, for the whole one-way delay, and at its receiver only if the downlink is busy. That
needs half the timers of a delay at both ends and gives the same RTT. tokio's timers have a resolution of 1 ms and round up,
so packets are released 0.8 ms early, which also lets one wake-up send a batch with one segmentation-offload call.

Against a proxy with a sleeping thread per direction, at 40 ms: a warm 1 KiB request takes 41 ms in both, and fresh transfers
of 1 KiB to 2 MiB differ by at most 8 ms (2%).

WebSockets on loopback have no slow start and no loss, which would favor the relay over data channels. A model of TCP
decides when each frame arrives. The shaped client also shrinks its receive buffer, because otherwise the kernel would take
megabytes from the router, out of reach of its priorities. The model is not calibrated against a real TCP.

## CPU

During the premiere of `peak.toml`, tabs and viewers each peaked at about 7.4 cores and all routers at 0.8. The profile is
flat: the kernel has about 30% of the samples, `memmove` 11% and the allocator about 10%. In a test of 20 shaped pairs,
AES-GCM itself was under 5%, and `dimpl`'s copies and allocations per record were about 14%, the largest item outside the kernel.

| Change | Gain |
| --- | --- |
| Queued datagrams in one buffer, in place of a `Vec` each and a copy per batch | User time of 20 shaped pairs: 6.03, 5.12, 4.98 s to 5.34, 4.63, 4.53 s. System time varied more than that. Unshaped: 151-173 to 168-186 MB/s |
| Keeping unused SCTP bursts | See [webrtc-stack.md](webrtc-stack.md) |

One unshaped channel gave between 147 and 363 MB/s on this machine, depending on its other load. Spreading one node's links
over several threads was not built: the emulated links and volunteers' real ones are far slower than one thread.

## A crash that only `peak.toml` found

A router that resumed from its pause panicked. Its peers had reset their connections, and it wrote twice to one of them before
the read side reported the end; the sink adapter may not be polled after an error. The link tests had always let the read
side fail first. A link now stops writing at its first error, and a test blocks reads to force that order.
