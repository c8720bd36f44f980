# Seeks to cached segments went to slowed holders

**Found by** an independent model-run test of [an earlier fix](scattered-hot-seeks-wait-for-router-uplink.md), which caused it.

**Symptom.** The holders of an announced film fell to 4 Mbit/s. Of 72 concurrent seeks to different cached segments, 14 took over 2 s, up
to 2.6 s. None did before that fix.

**Cause.** The router forgot a unit 8 s after its fill, although the caches keep it. It then forecast fills that never happened, and sent
later viewers to the holders.

**Fix.** The router keeps a `CacheModel` for each peer that it has filled, until that peer disconnects. The model is the cache's own
eviction code without the payloads. A unit that the first cache of its lane holds adds nothing to the forecast. A longer timeout would
instead hide the fills of evicted units and of new caches, which was the earlier bug.

**Results.** In one run of the script on real processes, on a loaded machine, 0 of 36 seeks were late and the slowest took 1.4 s. Beside it,
the code before the fix had 5 late seeks.

**Limits.** A fill counts from its request, so the model includes canceled ones. It lacks the fills from other routers and their caches,
which are forecast as before.

**Cost.** At most about 100 KB of the router's memory per cache, by estimate. The model alone raised the stalls of `announced-playback.toml` from 1.4
to 2.3% (simulated, seeds 1 to 12), so it was merged with [the change for playback](announced-playback-stalls-on-router-uplink.md).

**Tests.** `seeks_to_cached_segments_do_not_wait_for_slowed_holders` (simulated) fails without the model, with seeks of 2.4 to 3.3 s.
`model_evicts_the_same_units_as_the_cache` compares the model with the cache.
