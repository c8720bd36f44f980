# Two concurrent evictions could leave one replica

**Found by** an independent model-run audit, from reading.

**How it showed:** Four of 2,600 simulated seeds had taken a pack to one replica, and two were never traced. With a checker that allows that only within 5 s of a rehash and after a decoding, 2,700 seeds on the old code had no other case, so the eviction for a decoded pack explains all that could be repeated.

**Cause:** From the code: a witness refused its own deletion only in its gateway's memory, by that gateway's view of the archives, and not while its challenge was in flight.

**Fix:** The tab invalidates its own nonces before it is challenged as a witness; see [one model of space](../space-model.md).

**Cost:** One short message for each witness.

**Test:** `concurrent_evictions_keep_two_replicas_of_an_unarchived_pack` (simulated). It fails if witnesses keep their nonces. No test reproduces the gaps of the old rule.
