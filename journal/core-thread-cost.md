# The cost of a viewer on the core thread

## Problem

A new viewer cost a router's core thread 1.4 to 2.1 ms, a third of it in Ed25519, so a router took about 600 a second.

## Signatures

| Option | Result |
| --- | --- |
| New input types for verified messages | Not built. Three drivers would have to produce them, and a ticket's check needs the catalog |
| A job for each signature | Not built. It adds two wake-ups, and later messages of the session would have to wait |
| **The socket's worker verifies into the signature cache** | Chosen. The state machine is unchanged and still checks everything. The cache also has the router's own capabilities, which reads present |

A socket used to move to a worker only after its first message, which is `Hello`. It now starts there, and returns to the core thread if it
proves to be another router's.

## Lanes

A request that needed a new cache ranked all of the router's tabs, and twice if none was idle. The ranking now lasts 50 ms. Checking a lane's
parents took time quadratic in its caches, and now takes linear time.

## Result

`full_index --title-count 40 --tab-count 6667 --bursts 2000:6,3000:6` on a quiet 32-core EPYC VM, three alternating runs of each version, with the
cost measurement on other cores. The old routers have no TLS and one ticket for all viewers. The new ones have TLS and a delegated ticket each.

| New viewers/s per router | Version | Locate p50 in ms | p99 | Unanswered | Core thread | All threads | Peak MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,000 | `baseline-0.3.0` | 413, 183, 59 | 3,093, 2,765, 1,858 | 0 | 0.99 | 2.3 | 427 |
| 1,000 | c77ad00b | 6, 5, 5 | 161, 152, 146 | 0 | 0.69 | 3.4 | 403 |
| 1,500 | `baseline-0.3.0` | 1,193, 1,676, 1,260 | 4,006, 3,964, 4,148 | 50 to 60% | 1.00 | 2.3 | 516 |
| 1,500 | c77ad00b | 146, 62, 71 | 3,487, 3,100, 3,385 | 20, 0, 0 of 15,000 | 0.97 | 4.1 | 561 |

Seconds of both core threads for the 10,950 viewers of the cost measurement, in the second run. Each row shows one change by itself.

| Work | Old | New | Change |
| --- | --- | --- | --- |
| `locate_playback` | 8.47 | 1.21 | [Locating ahead](locating-ahead.md): 11,150 requests instead of 61,900 |
| `hello` and `open` | 3.15 | 0.53 | Signatures on the workers |
| `find_probe_targets` | 0.83 | 0.03 | Tabs take turns as probe targets, instead of being ranked for each viewer |
| `locate_seek` | 2.27 | 1.71 | Lanes |
| `receive` and `send` | 12.09 | 9.53 | Fewer messages, and no system calls for a session's first ones |

The simulator's costs come from that run. Its burst is now 1,000 viewers/s per router and not 500, to stay near the ceiling. That lowers `receive`
and `send` by itself, to 7.9 and 5.2 µs in the old version, and raises `locate_playback` to 126 µs, because a lane has more caches.

What remains is flat: the driver is 62% of the thread, mostly in cache misses, and glibc's allocator is 16% of a profile. Another allocator was
not tried, because it needs a measurement of memory with the full directory.

## The tail at 1,000 viewers a second

Without the cost measurement on the other cores, c77ad00b has a p99 of 80, 67 and 43 ms, at 62 to 69% of the core thread. The late viewers are the first
ones of each load process, and those that arrive 3.5 to 4.2 s into a burst. I guessed that the kernel's table of descriptors was doubling, or that four
workers were too few. With that table reserved at the start and eight workers, beside the cost measurement, the p99 was 568, 197 and 92 ms and the same
interval was late. Both changes were dropped, and the cause is unknown. That version had a p99 of about 1 s at 1,250 viewers a second.

## Repair's ticks

With 10,000 packs the longest timeout takes 3 to 4 ms. A scan after a change of the routers read the whole pack table in one tick, and evaluated 16,384 packs in
each. It now reads 64 pages and evaluates 4,096. That follows from the code, not from a profile: the longest step with the full directory was not measured.
`full_index --cost-table` prints it as `max_cpu_us`.

## The second round: 1,000 to 2,000 viewers a second

### Where the time went

A [ninth of `premiere-30k.toml`](baseline-premiere.md), seed 102, with the costs of c77ad00b. Shares of all core threads' time in the first 25 s:

| Work | Share | Remedy |
| --- | --- | --- |
| Playback requests | 25% | Cached proofs, and [locating across packs](locating-ahead.md#across-packs) |
| Sending blocks | 16% | The worker makes the only copy |
| Receiving and verifying blocks | 15% | None |
| Pings, pongs and echoes | 12% | A cheaper driver |
| Offers and answers | 6% | The same |
| Reads, their refusals and cancellations | 7% | The same |
| Seeks | 4% | Fewer checks of caches |
| `Prefetch`, `SetParent`, `Challenge` and relayed heartbeats, which I had suspected | Under 1% each | None |

`perf` on a real router at 400 viewers/s: 21% of the core thread was in context switches, and most of the rest in the first access to a hash table's
entry, a queue or a block of the allocator. Instructions hardly matter. A router has 20,000 connections, and a worker touched each one last.

### Changes

| Change | Why |
| --- | --- |
| mimalloc | Huge pages, and no lock to free what a worker allocated. An idle router with 6,667 TLS sessions has 294 MiB instead of 226 |
| A busy driver sleeps for 250 µs before it waits | One wake-up serves a batch. It adds 2 ms to the median of a new viewer's five round trips on loopback |
| One worker wakes the socket tasks of a step | One system call per step instead of one per socket |
| `SharedFrame` | A sent KiB costs the core thread 0.35 µs instead of 0.76 |
| A thread for the sockets to other routers | Their TLS and system calls were on the core thread, so that heartbeats would not wait for clients |
| A worker per spare core instead of four | The old router's workers were 93% busy when its core thread saturated |
| `ProofCache`, and no proof for a title's bitrate | A reply for eight segments took 240 hashes |

They were measured only together, because the shared machine's noise exceeded each one's gain.

### Result

`full_index --tls --title-count 40 --tab-count 6667 --viewer-lifetime-s 2 --bursts 2000:6,4000:6,6000:6` on an idle 32-core EPYC VM, with each router on 8
cores and thin LTO. Three alternating runs. A viewer that has no reply after 2 s is unanswered.

| New viewers/s per router | Version | Locate p50 in ms | p99 | Unanswered | Core thread | All threads | Peak MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,000 | 235eeb03 | 3, 3, 3 | 29, 33, 30 | 0 | 0.67 | 3.3 | 317 |
| 1,000 | New | 5, 5, 6 | 32, 24, 30 | 0 | 0.49 | 3.1 | 416 |
| 2,000 | 235eeb03 | 422, 293, 209 | Timeout | 54 to 62% | 1.00 | 4.7 | 567 |
| 2,000 | New | 23, 12, 18 | 67, 50, 58 | 0 | 0.87 | 5.3 | 515 |
| 3,000 | 235eeb03 | 1,229, 1,224, 690 | Timeout | 87 to 92% | 0.99 | 4.6 | 640 |
| 3,000 | New | 1,129, 818, 606 | Timeout | 51 to 65% | 1.00 | 5.6 | 656 |

### The bound, and what stands in the way

A viewer of this load costs 0.40 ms, and about 0.52 ms with the meter's clock readings, which the table includes. The bound is about 0.04 ms: two signatures at 12 µs, and 86 messages at two cache misses of 0.1 µs each.

| Part | µs per viewer | Next step |
| --- | --- | --- |
| 52 sent and 34 received messages | 290 | Each touches five tables and three queues. One slab entry per connection would halve that. Twelve offers and their answers are 36 of them |
| A seek and one playback request | 175 | Each scans all caches of all 12 lanes, which were 3,333 here. Keep a heap per lane, and the index of a viewer's cache |
| Hello, open and close on two routers | 55 | |

At 3,000 viewers a second the workers would need all seven cores too.

### The full directory

With `--segment-count 240`, Navalia's 4 million packs are on 6,667 tabs and two routers. That is six times a router's share of inventories and repair.
In one run, repair alone took 38% of the core thread, 1,000 viewers/s had a locate p99 of 184 ms, and the routers peaked at 1,686 and 2,374 MiB. The longest steps were
254 ms (a message of the kind `other`), 85 ms (a tick), 45 ms (a mesh batch) and 36 ms (a tab's departure), so **repair can still delay a seek**. On four cores for
everything, the tabs never finished registering, with either allocator, and each router grew to 3.6 GiB. [Slices](core-thread-slices.md) have since bounded those steps.

## The third round: lanes, signatures and encoding

A profile of a saturated core thread, built without LTO, had 30% in `Lanes::assign`, 17% in encoding and 14% in signing. Each change leaves every byte and
every choice as it was, and the report of `premiere-slice.toml` is identical.

| Change | Share of the profile before, and after |
| --- | --- |
| A lane keeps its caches' indices, sums and slot counts, so playback makes no pass over them, and a seek one without divisions | 30%, 11% |
| Messages are encoded into a `Vec` directly. `postcard::to_extend` made a call for each byte of a hash | 17%, 8% |
| Native programs sign with AWS-LC | 14%, 6% |

The second profile was at 500 viewers/s per router and not saturated, so these shares overstate the gains. In two profiles of repair alone, a signature took about 31 and 16 µs.

| Option | Verdict |
| --- | --- |
| An ordered set of each lane's caches | Not built. The order depends on the time, so each read, also of playback, would make about 12 tree operations per lane. That is more than a pass over 280 caches |
| The best of a few random caches | Not built. It changes which cache a crowd gets |
| Signing on the workers | Not built. The capability is inside the encoded message, whose length the queues need |

### Result

The command of `router-costs.toml`, whose first burst has 2,500 viewers/s per router, on an idle 32-core EPYC VM with thin LTO. The versions alternated. The
host withheld 0.2 and 0.4 s from the old runs, and 7.3, 0.8 and 5.4 s from the new ones.

| | 31b6f433 | d21097db |
| --- | --- | --- |
| `locate_seek` in µs | 94, 93 | 72, 70, 74 |
| `locate_playback` | 90, 96 | 39, 44, 48 |
| `receive` | 2.9, 3.0 | 3.3, 3.2, 3.4 |
| `send` | 3.2, 3.2 | 3.3, 2.7, 3.1 |
| Mean use of the core thread | 0.85, 0.89 | 0.77, 0.70, 0.78 |
| Unanswered of 25,000 | 5,676, 2,722 | 4,761, 0, 2,721 |
| Locate p99 in ms | Timeout | Timeout, 261, timeout |

So 2,500 a second is now at the ceiling, and not safely below it. In the undisturbed run a viewer cost about 0.46 ms with the meter's clock readings, against the bound of 0.04. The
driver's 80 or so messages are over half of that. One slab entry per connection is still the next step.

`router-costs.toml` keeps the older, higher costs. Another table changes the timing of every simulator test, and that was not checked.
