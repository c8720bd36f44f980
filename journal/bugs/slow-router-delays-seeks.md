# slow-router-delays-seeks (partly fixed)

**Found by** a run on 140 machines.

**Symptom.** Eight seeks waited 1.9 to 2.7 s for a reply while one router was silent and another had lost half of its CPU to the hypervisor. In a second run such a router answered six of the seven late seeks.

**Why the runners missed it.** No fault slowed a router. `slow_router` now stops and continues its process in a duty cycle. Small routers also have a third of the timeouts of large ones.

**Causes.** The first two are in the second run's histories. The new fault showed the others in `sim`.

1. The slow router looked like another site, so peers [moved their standbys to it](../viewer-balance.md), and it took over from the silent one.
2. A viewer with one silent router and one that answered only pings [tried no third](../silent-routers.md).
3. A router that resumes reads the heartbeats in which the others have declared it dead, one at a time. Until it had lost its majority, it told its peers that the healthy routers were dead, and they left those.
4. A router's timeouts exclude its own stalls, so a stalling one reported the silent router as live for seconds. Every router with a higher ID took that for a partial partition, and shed its peers.
5. A large router's peers replace a lost standby over 8 s, in which a slow gateway was a relayed seek's only path.

**Fix.** For the first two, see the entries. A viewer that receives blocks from its only router replaces the standby at once, which cut the test's seek from 3,050 to 702 ms and left the p99s of the slices unchanged. A router that loses another just after its own stall is degraded until that one is back, for at most 1 s, and does not count it as a death. A router that has been silent
for 300 ms is no evidence of a partial partition.

| Simulated, one seed: a quarter of the population, one router silent, one running 500 ms of 1,400 | p99 in ms: cold, connected, new | Over 2 s | Most seeks at one router |
| --- | --- | --- | --- |
| Before | 2,631, 2,971, 2,169 | 66 | 870 |
| With the fixes for causes 3 and 4 | 1,057, 1,004, 1,663 | 6 | 422 |

**Still open.** Those six were new viewers that had picked the stalling router while it ran. With a router that runs 15 ms of 60, 3 of 12,000 seeks in three seeds are late, against 543 before, and take up to 3.5 s. They are of new viewers that got the slow router
as another fell silent. In two that were traced on an earlier commit, a unit waited for the slow router's push and for a range request to the silent one. No bound is shown, and no small test reproduces them.

**Cost.** A partial partition whose only witness stalls is resolved 2 s after its last stall.

**Tests.** `viewing/slow_routers.rs` has one for each cause, and each fails without its fix.
