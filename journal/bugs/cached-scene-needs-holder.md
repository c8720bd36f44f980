# cached-scene-needs-holder

**Found by** an independent model-run test of seeks.

**Symptom.** Of a scene in a router's cache, only the first segment played once its holders had closed.

**Cause.** Only a seek is pushed, and a fetch without holders got no path to a router.

**Fix.** A viewer whose pack has no holder asks its routers, which answer from the cache or refuse.

**Cost.** One refused read per router before such a fetch fails.

**Tests.** `viewing/scene_cache.rs` (simulated): `playback_of_a_relayed_scene_needs_no_holder`.
