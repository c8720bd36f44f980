# Seeks were late after the release of an announced title's caches

**Symptom.** After the last viewer of an announced title left, simultaneous seeks to different segments took 3 to 4 s if its holders had slowed to
4 Mbit/s, in 6 of 40 simulated runs.

**Result.** None of 60 seeds is late since 96f38be5, which [bounds prefetches](../scene-prefetch.md), sends none for a lane without units, and lets
tabs take turns as probe targets. Which of the three removed it was not determined.

**Tests.** `seeks_after_the_release_of_caches_are_in_time_with_every_seed` (simulated) failed before that commit.
