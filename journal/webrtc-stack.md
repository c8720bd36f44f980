# The native WebRTC stack

## Problem

Benchmarks run on native peers and must pay what a default browser pays, no more and no less. They must also be cheap:
`peak.toml` moves about 240 MB/s among 1,700 nodes on one machine. The starting design named str0m. Its SCTP, `sctp-proto`,
starts with a window of 4,380 bytes where Chromium has 10 packets, and str0m's configuration does not expose SCTP's 1-3 s
timeouts. So the driver uses str0m's layers separately. str0m as a whole was not run in this driver.

All figures are from a 32-core VM that other jobs kept busy (load average 20 to 130), unless they say virtual time.

## SCTP

Three implementations ran behind the same interface, with the same ICE, DTLS and socket code. The two library adapters were
about 40 lines each and were not committed.

| | `dcsctp` 0.1.16 | `sctp-proto` 0.11, Chromium's timeouts | Own | Chromium 156 |
| --- | --- | --- | --- | --- |
| Unshaped transfer of 2 GiB, MB/s | 19 | 174 | 363 | |
| CPU of both ends, ns per byte | 88 | about 10 | about 5 | |
| Fresh 128 / 256 / 512 KiB at 30 ms and 30 Mbit/s, ms | | 333 / 394 / 470 | 304 / 374 / 445 | 353 / 384 / 481 |
| The same, warm | | 102 / 154 / 570 | 104 / 178 / 297 | 176 / 238 / 399 |
| Virtual time, 40 ms, 0.5% loss, fresh 128 / 256 / 512 KiB, mean of 100 | 285 / 435 / 779 | 407 / 522 / 839 | 298 / 441 / 774 | |
| `bench peak.toml`, all seeks, p50 / p99 ms | not run | 352 / 1,067 and 353 / 1,050 | 317 / 650 | |
| The same, premiere p99 | | 874 and 867 | 781 | |

- **`dcsctp`**, the WebRTC project's port of Chromium's SCTP, was the first choice. It formats every byte of every packet as
  hex for a log line, whether or not logging is on; compiling logging out with fat LTO changed nothing, and versions 0.1.1,
  0.1.8 and 0.1.13 do the same. `peak.toml` would spend 21 cores on it. It is also not `Send`. If a release guards that one
  call, it should replace the module.
- **`sctp-proto`** is fast enough, and within 15% of Chromium on fresh lossless transfers. It gets there by other rules: a
  smaller first window, doubling in place of a factor of 1.5, and no burst limit. Under loss it was 8-43% slower than
  `dcsctp` (about 20 ms of that is the test's simultaneous start, which suits `dcsctp`), and 24-77% with its default
  timeouts. It does not report unsent bytes apart from unacknowledged ones, so the adapter had to parse its packets for
  backpressure. It raised the p99 of `peak.toml` by 400 ms, almost all on the slow and lossy links.
- **Own**: one reliable ordered stream needs no partial reliability, stream reset, interleaving or multihoming. It has about
  950 lines. The cost is that we maintain a protocol implementation; `dcsctp` stays as the test oracle. This was the first choice.

### Replaced by `rtc-sctp`

Our own SCTP copied Chromium's faults into archives and uploaders, and every change had to be made against an oracle. So the
libraries were tried again. `dcsctp` 0.1.16 still formats each packet as hex before it tests the log level. `Send` could be
worked around, but that call cannot without a fork. `rtc-sctp` 0.21, from the webrtc-rs project, had not been tried. It has
RACK-TLP and configurable timeouts. The machine was busy, and the real-time rows are medians of 3.

| | `dcsctp` | Own | `rtc-sctp` |
| --- | --- | --- | --- |
| CPU of both ends without DTLS or sockets, ns per byte (test profile) | 48 | | 6 |
| `throughput` example, MB/s (one run) | | 245 | 227 |
| To Chromium at 40 ms, fresh 16 / 64 / 256 / 1,024 KiB, ms | | 261 / 338 / 460 / 613 | 298 / 382 / 498 / 601 |
| The same, warm | | 86 / 88 / 147 / 422 | 44 / 49 / 78 / 237 |
| From Chromium, fresh | | 259 / 341 / 453 / 629 | 260 / 346 / 463 / 631 |
| Virtual time, 0.5% loss, 300 KiB fresh / warm, mean of 30 | 491 / 493 | | 466 / 386 |
| The same, 2% loss, 200 KiB | 791 / 870 | | 695 / 748 |
| Virtual time, fresh 4 MiB that overruns a 50 ms buffer | 17,643 | 17,643 | 997 |

`rtc-sctp` is the choice. Its first window of 4,380 bytes cannot be configured, which costs one round trip on a fresh channel.
A native sender is now one or two round trips faster than Chromium on a warm channel, so `bench` no longer stands in for a
browser there. The adapter covers three gaps: the library has no simultaneous open, starts a second association for a repeated
INIT, and does not report unsent bytes. The next two sections describe the deleted implementation, and still hold for Chromium.

### The first version flattered us

The "Own" column above is the first version. It was within 10% of `dcsctp` on a path with an unlimited buffer, which seemed
enough. Then a plain 48 MiB transfer over a shaped 100 Mbit/s link ran at 3 MB/s. Slow start had overrun the buffer and lost
every third packet. A SACK reports 20 gaps, so the sender timed out, stayed in fast recovery with a window of one packet,
and repaired one gap per round trip for 13 s. That looked like our bug. It is Chromium's behavior, and we recovered too well:

| Fresh 2 MiB, 30 Mbit/s, 30 ms, 50 ms buffer | Median of 3 |
| --- | --- |
| Chromium | 8.6 s |
| `dcsctp` | 7.6 s |
| Own, first version | 5.6 s |
| Own, final | 8.0 s |

The first version waited until a whole packet fitted the window. Chromium fills the last bytes with a short chunk, so it has
more packets in flight, grows a little faster and has more gaps to repair. With that rule (3825cd3), lossless times in
virtual time equal `dcsctp`'s to the millisecond, including the 17,643 ms of a 4 MiB transfer that overruns. The test's path
now has a drop-tail buffer and its tolerance is 1%. CPU per byte did not change measurably (8.3 s against 8.4 s per GiB).

Two runs of `peak.toml` with the final rule gave p50 / p99 of 297 / 585 and 317 / 673 ms for all seeks, and a premiere p99 of
741 and 967 ms. A router crashed after its pause in the first ([native-driver.md](native-driver.md)), and the machine ran out of
CPU in the second. Other code had changed too, so these runs do not isolate the rule, and `sctp-proto` was not run again.

### Bursts

Chromium sends at most 4 packets per `send()` call or SACK. That had two effects.

- The driver handles a batch of SACKs before it refills the send queue, so the later SACKs of a batch found no data and their
  bursts were lost. Keeping an unused burst for 1 ms raised a shaped 1 Gbit/s channel from 8-14 to 63-69 MB/s. It changed
  neither the unshaped rate nor the comparison with `dcsctp`.
- A page restarts a warm channel with 4 packets per frame that it may queue. Chromium as the sender, warm 64 / 128 / 256 KiB
  at 30 ms: 103 / 145 / 249 ms with a `bufferedAmount` limit of 64 KiB, 79 / 114 / 213 with 128 KiB, and 80 / 113 / 203 with
  512 KiB. Pages use 128 KiB.

## ICE

The `is` agent reports a path only after nomination, and answers no check before it has the remote description. I expected
that to cost a round trip and wrote an agent (3eb2e1f). The library is enough: the driver sends on the first path whose check
succeeds, as Chromium does, and the delayed reply is not on the critical path, because the offerer's own check ends later.
A fresh 1 KiB at 40 ms took 209 ms with the own agent and 211 ms with `is`, so the own one was deleted (e0b8b19).

## Handshake

A packet trace of two Chromium peers shows 4 round trips from the answer to the first response byte. The native peers take
the same number with these settings:

| Setting | Why |
| --- | --- |
| The answerer is the DTLS client | Its check succeeds first. By counting flights, the other role costs a round trip |
| DTLS 1.3 without a cookie | ICE has already proved the address |
| X25519 and P-256 only | `dimpl` prefers a post-quantum group and would ask for it with a HelloRetryRequest |
| DTLS retransmission after 2 RTT | Chromium's rule; the library's default is 1 s |
| No SNAP | Default Chromium lacks it |

A native answerer knows its reflexive address in advance, but Chromium gathers afresh for every answer, which would have
given `bench` one round trip that browsers lack. Answering with a prepared *offer* avoids the gathering, but makes both ICE
agents controlling: 301 ms against 246 ms between two Chromium peers. Instead, a browser sends its answer at once and sends
it again when it has the reflexive address.

## One UDP socket

A socket per link would need a STUN exchange and a NAT keepalive for each prepared offer. With one socket, two links between
the same two native nodes have equal addresses, and DTLS cannot tell them apart; simultaneous offers cause that. Native pairs
therefore put the receiver's ufrag before each DTLS datagram: 5 bytes, 0.4%. Browsers use a port per connection and need no tag.
