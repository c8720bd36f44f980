# The upload protocol

## Problem

An upload must survive its router, the Raft leader, its first holders, its own process and other devices of its owner, and
still end with one replica set (P6) that the client has checked (P1).

## One recovery path

Every step is deterministic or idempotent: the same source gives the same packs, the same pack gets the same serial, and a
pack that a tab holds is not fetched again. So there is one reaction to every setback: start the attempt again.

| Setback | What the next attempt finds |
| --- | --- |
| The process was killed | its packs, under the old lease |
| The lease expired | nothing; it sends everything |
| An acknowledged pack lost its replicas before the commit | all other packs |
| Another device committed the same source | a saved revision, whose packs it confirms |
| Another device committed other content | chunks to deduplicate against |
| A saved pack has no replica | a lost pack that it can rebuild |

We considered a progress file for resumption. It would save rebuilding the packs, which costs far less than sending them,
but it would be a second source of truth, and would not help another device.

Routers keep no upload state. A request carries the owner's signature over the session's peer ID, so it can be repeated on
any router, and concurrent devices of one owner have distinct peer IDs.

Two cases were not in the starting design:

- A commit of a root that exists succeeds, but the catalog keeps the earlier commit's packs, which this client has not
  confirmed. Reporting success there would break P1, so the client starts again and confirms the stored packs.
- A lost pack may be impossible to rebuild, because another ffmpeg version encodes the source differently, or because
  the pack also holds chunks of an earlier revision. The root may then be the same, and a root has one layout. The client
  saves the source under a new epoch instead, and warns.

## Packs that are only absent

A router reports a pack as lost after 5 s without a replica. If the upload could not rebuild that pack, it put the shared chunks into
a new one at once. But most such packs return, so this broke P6 (sweep seed 101654).

| Option | Verdict |
| --- | --- |
| A longer timeout in the router | It would also delay healing, which is harmless and should be prompt |
| Fail the upload | A corrected film could not replace one whose pack is gone for good |
| A new epoch | No chunk ID would repeat, but only because the whole film is stored twice |
| **Heal what can be healed, and confirm the other packs again for 5 minutes** | Chosen. The healed packs may also let parity restore the others |

A pack that returns after those 5 minutes still leaves two sets of the shared chunks. Removing one would mean rewriting a saved pack.

## A deletion is not idempotent

We took every owner request for idempotent. A deletion is not once the title can be uploaded again, and a client that changes its gateway
leaves a copy of the request with the old one (sweep seed 200537). An expiry would depend on the client's clock, and the Merkle root is the
same after a second upload of one file. The request now carries the time of the title's last commit, which `delete` already looked up, and
the catalog compared it when it applied the command.

The promise check found two faults in that. The new log entry stopped every follower of the previous release, so one owner with a new client could
freeze their catalogs during a rolling upgrade. The leader now compares the time after a linearizable read, and logs the old command. And we had left
the operator's `catalog delete` unconditional because it is sent once, but an operator repeats it, and a delayed first request then deleted a new upload.

## A fourth replica

Under CPU contention the real-process test of concurrent uploads found a pack with four replicas in 9 of 176 runs. A coordinator repeats a placement
when another device offers the pack. If the repeat crossed the outcome, the gateway took it for a new placement, which nobody tracked. The gateway now
ignores a placement that names uploaders when one of its tabs has the pack. That left 4 of 200: an offer that arrived between the directory update and
the outcome caused a repeat without uploaders. The coordinator no longer sends that one, and 0 of 200 fail. A separate message for repeats would also
cover repair, but routers of the previous release could not decode it.

## Reading the source once

A ciphertext's length follows from the plaintext's, so packs and stripes are planned before any encryption. For a new title
or epoch each segment is then encrypted once, into its pack, and added to the parity. Only a revision needs an earlier pass
for its chunk IDs.

## Where packs wait

A pack is needed until three tabs hold it, which takes over 25 s behind a 10 Mbit/s holder: 300 MB at 100 Mbit/s. Keeping
these in memory breaks the 256 MiB limit, and encrypting again on demand does not work for parity. They wait in unlinked
files, at most 64 of them.

## How many tabs fetch at once

The first version counted a pack as sent once all of its bytes had been requested. A test that interrupted an upload
"halfway" found no pack stored at all: a tab requests 4 MiB at once, so every small pack counted as sent immediately, and
all of them shared the uplink until the end. The uploader now asks the router to answer at a pack's first replica.

Goodput over the uplink rate, simulated, one run each; 100 tabs and the uploader on one link class with 40 ms RTT, 4 Mbit/s
titles, with the stripe geometry of the time (128 + 5):

| Window | 100 Mbit/s, 60 min title | 2 Mbit/s, 5 min | 100 Mbit/s with 0.5% loss, 30 min | 30 Mbit/s, 2 min, 64 MiB quotas |
| --- | --- | --- | --- | --- |
| 2 | 0.71 | 0.63 | did not end in 900 s | 0.53 |
| 4 | 0.81 | 0.63 | 0.10 | 0.56 |
| 16 | 0.87 | failed | 0.30 | 0.57 |
| 64 | 0.86 | failed | 0.39 | 0.57 |
| **2 to 16, adaptive** | 0.87 | 0.63 | 0.25 | 0.56 |

A wide window on a slow link starves every fetch, and the upload times out. A narrow one cannot fill a lossy link, where one
data channel carries 0.45 MB/s. The window grows after each fetch that ran at 250 kB/s or more and shrinks otherwise. It stops
at 16 because each fetch queues 4 MiB in the uploader. Short titles are limited by parity and by the second and third copy
of the last packs, not by the window.

## Memory

The budget was 5 parity encoders and 3 packs under construction, 128 MiB, plus network queues. The first measurement of a
2 GB upload was 297 MiB. After glibc frees a large block it raises its mmap and trim thresholds to that size and twice that
size, so every thread's arena kept up to 32 MiB of free memory.

| Change | Peak RSS |
| --- | --- |
| 2 GB, default allocator settings | 297 MiB |
| 2 GB, mmap threshold fixed at 256 KiB | 192 MiB, but system time doubled, because every 1 MiB slice was mapped |
| 4 GB, both thresholds fixed at 3 MiB | 222 MiB |

One run each, on 8 cores of a busy machine. The last row is a wider stripe and includes a second change that we did not
measure alone: a local parity pack is finished right after its last input, so 5 encoders of a full stripe's 8 are in memory
at a time, which saves 48 MiB by arithmetic.

With 10 GB and 8 sending threads that was not enough. Peak RSS and the uploader's CPU time for 10 GB, on a saturated machine:

| Change, with those above it | Peak RSS | CPU time |
| --- | --- | --- |
| None | 265 MiB | 127 s |
| Packs are built in the spool, a chunk at a time, by 4 jobs instead of 3; one codegen unit | 250, 256 MiB | 114, 122 s |
| Instead of the next row: at most two arenas | 186 MiB | 158 s |
| `malloc_trim` every 200 ms | 222 MiB | 124 s |
| The source hash reads aligned blocks | 211 to 225 MiB | 91, 96, 124 s |

Building in the spool should have saved 44 MiB and saved about 12. Much of the rest was free memory: each sending thread's arena kept the
pages of its longest queue. Two arenas are smaller still, but the threads then contend for every packet's allocation. A 3.4 GB film
went from 281 to 218 MiB.

## Speed

With the cores mostly idle, 10 GB take 24 and 25 s, in 235 and 239 MiB; the earlier code was not rerun there, so its 34 s are not
comparable. A traced run on the busy machine took 38 s:
4 s to hash the source, 30 s at about 22 packs a second, and 3.5 s for the final receipts.
Tabs rehash a pack before each receipt, so that last phase reads all three replicas again. It stays: it is what makes a repeated upload
heal damaged replicas, and its tenth of the time shrinks to nothing on a real uplink. A tab could skip the rehash for the first
receipt after its own verified write; that was not built.

Single uploads had taken two to four times as long as usual. It recurred, at 88 and 116 s. In the traced run packs were
acknowledged steadily, with no gap over 2 s, while 50 to 100 threads were runnable on 22 cores, and the CPU time was the usual. So those
runs were starved of CPU and hit no timeout. One earlier run that also used four times the CPU time remains unexplained.
