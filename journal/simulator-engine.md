# The simulator's engine

## Problem

`navalia.toml` is about 2 billion signals through the real state machines, at several microseconds each. One thread would need
hours, and the limit is 30 minutes. A failure must replay from its seed on any machine.

## Options

| Option | Why not, or why |
| --- | --- |
| A simplified repair model at full scale | A second implementation of the policy, which would test itself. |
| Optimistic execution with rollback | The state machines cannot be cloned cheaply. |
| One barrier per minimum latency | Routers are 1 ms apart, so 3.7 million barriers for all threads. |
| All routers on one thread, a barrier per 10 ms | Routers are about 30% of the work, which caps the speed-up near 3. |
| **A clock per shard, a lookahead per pair of shards** | Router threads follow each other within 1 ms, and everything else within half the shortest round trip of a peer. |

Only the last was built. Signals are ordered by time, sender and the sender's count, and every host has its own random generator,
so the report is identical for any thread count; a test compares 1, 2 and 6 threads. Raft is one actor that also injects router
faults, because "pause the leader" would otherwise need global state.

## What cost time

- **The final read.** It first covered 20,000 packs, which at 16 MiB is 320 GB of small reads, and took half of a 1/40-scale run.
  It now stops at 10 GB of modeled titles; the stores' own record decides loss for the rest.
- **Waiting by yielding.** On a machine with a load of 120, threads that called `sched_yield` got a fifth of a core each, and the
  warm-up had not ended after 200 s. They now spin for about a millisecond and then sleep. I have no clean comparison of the two, and
  neither works well without free cores: shards advance in lockstep, so one preempted thread stops all.
- **Cache misses.** The profile is flat: the largest entry is the event heap at 6%, and the rest is first touches of a tab's maps.
  Transparent huge pages for the heap gained 1% in one paired run and 8% in another, and were left out.
- **Real bytes.** Every replica of an uploaded pack is a fresh buffer. Stores share one verified copy per pack ID instead, which keeps
  6 GB of uploads from becoming 18.

## Result

2,000 s of `navalia.toml` took 624 s on 32 idle cores: 1.44 billion signals, 14,147 CPU-seconds, 27.6 GiB. Router threads were busy
for about 200 s and the others for 325 s, so half of the time is waiting or serial set-up.

## Wrong guesses

A fixed warm-up of 25 s was enough for 1,000 tabs. At 40,000 the gateways had measured only a fifth of the uplinks by then, and the
first full run collapsed. The warm-up now grows with the tabs per router.

The checker first judged the stores when the run ended, which is after the final read. At full scale that gave repair minutes
instead of 60 s, and hid 22 packs that were still being reconstructed. It now judges them when the 60 s are over.

I expected a scaled-down `navalia.toml` to stand in for the full one. It does for seeks. For durability it does not: at 1,000 tabs
the Poisson noise of the population (3%) exceeds the cluster's free margin, and repair runs out of space by chance.

## Spinning without free cores

The test that compares 1, 2 and 6 threads took 111 to 155 s on two cores of a busy machine, because each waiting thread spun for a
millisecond while the one that it waited for had no core. The spin is now proportional to the number of actors, and the test takes 12 to
15 s (three alternating runs of each). From 2,500 actors, where a second thread becomes the default, the spin is as long as before.
