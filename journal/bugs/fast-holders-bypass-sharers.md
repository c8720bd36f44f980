# A sharing viewer sometimes served nobody beside very fast holders

**Found by** the project's browser test of sharing.

**Symptom.** With eleven tabs on loopback and a loaded machine, no viewer received a hot scene from a sharing viewer within 90 s.
A second run, with little load, passed.

**Cause.** Since [an earlier fix](hot-seeks-wait-for-router-uplink.md), the holders served a hot pack whenever one lane was slower
than a twelfth of their measured uplinks. A sharing viewer is assumed to have 30 Mbit/s, so three holders above 120 Mbit/s always
displaced its lane, and with it all others. Measurements on loopback vary with the load.

**Fix and cost.** The holders serve a hot pack [only if the lanes would be late](hot-seeks-wait-for-slowed-holders.md).

**Tests.** `sharing_viewer_caches_a_hot_scene_beside_fast_holders` (simulated) fails without the fix. `sharing.test.js` no longer
tolerates a failure of its first wait, and passed five of five runs at a load average of 50 to 100 on 32 cores.
