# The CPU time of `bench`

## Problem

`blindcast bench scenarios/internet.toml` filled 32 cores during its premiere, so its tail partly measured the machine. The
goal was a peak under 80% with the same workload and product. **It is missed: the peak is [82 to 91%](#shared-wake-ups), and was 87 to 96%.** The runs below gave 87 to 92%. Three
later pairs, with the seeds 201 to 203 at b7b6c8e7, gave 96, 91 and 95% against 95, 94 and 96% for 0.3.0, so the gain is within the noise.

## Profile

`perf record -g` of a sixth of the scenario (170 tabs, 113 viewers), over 12 s of the premiere, at a load average of 60:

| Part | Share |
| --- | --- |
| Kernel | 26%: `sendmsg` 9, `epoll_wait` 5, page faults 4, `recvmmsg` 3 |
| libc | 24%: `memmove` 9, the allocator about 10 |
| The program | 49%. Its largest functions are BLAKE3 with 2.3, the shaper's `push_datagram` with 2.2 and ChaCha20 with 1.8 |

The profile is flat. The time goes to moving each datagram through SCTP, DTLS, two shapers and the kernel, in a thousand processes
whose caches are cold at each wake-up.

## What was tried

On an otherwise idle 32-core EPYC VM, in turns, with `blindcast bench scenarios/internet.toml --seed N` for 101, 103 and 111:

| Runner | Peak use | Mean use | New viewers' p99 in ms |
| --- | --- | --- | --- |
| 0.3.0 (49d35aa1) | 0.952, 0.950, 0.962 | 0.438, 0.426, 0.408 | 1,335, 1,317, 1,184 |
| Viewers run the player's stream, whose buffer grows (2311ba47) | 0.918, 0.896, 0.869 | 0.441, 0.437, 0.418 | 1,331, 1,294, 1,129 |
| The same with batches of datagrams (the change of 8fa9c5a3) | 0.893, 0.872, 0.843 | 0.417, 0.417, 0.419 | 1,222, 1,183, 1,277 |

At 2311ba47, tabs peak at 15 to 16 cores, viewers at 12 to 13 and routers at 1.7. `sim` gives 1,379, 1,289 and 1,179 ms on those
seeds, so the machine now adds no latency that three runs can show.

**The growing buffer** spreads the same bytes over more time. The scaled-down runs predicted a peak of 75%, which was wrong.

**Batches.** The sender's shaper holds each datagram for its path's delay, so nearly every one costs a timer, a system call and a
wake-up of the receiver. In 8fa9c5a3 the sender instead sends all datagrams of a path at most every 8 ms, each with its remaining delay
in a header, and the receiver holds them. The times of delivery are the same. I expected a third fewer wake-ups to save much. Four pairs
of scaled-down runs on a loaded machine showed no difference, probably because a starved process batches anyway, and 2311ba47 reverted it. The runs above came
later, and show 2.5 points in each pair.

## Shared wake-ups

A profile of the whole scenario on an idle machine gave the kernel 37% of the busy samples, most of all for waking and switching tasks. `memmove` had 8% and the allocator about 8%. With batches alone, a receiver
still woke up every millisecond. So the batches are back, and a link with jitter now rounds its deliveries to times that are up to 4 ms apart and shared by its process. The mean delay stays the same.

The peak was then 85, 91 and 82%, against 92, 95 and 95% for 0.3.0 in turns, and 89 to 91% at 617a82c0 with other seeds. The mean was 39 to 41%, against 43 to 45%. I expected a quarter less. Tabs peak at 13.3
to 14.5 cores, and viewers at 11.5 to 13.2. The same commit opens more channels per holder, so the change's own gain was not measured.

## Not tried

- Another allocator could save up to 10%, but the report's CPU and memory figures would no longer be the product's.
- Several tabs per process would share wake-ups, but a departure could no longer be a signal.
- Fewer copies and allocations in the native driver and its DTLS library would help both the product and the runner.
