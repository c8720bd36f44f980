# A premiere's connected viewers have a longer tail than on 0.3.0

**Open** until it is measured again on real processes. The figures of the fix are simulated.

**Found by** a model-run benchmark of 0.4.0: in `internet.toml` their p99 was 533 to 706 ms, against 472 to 595 on 0.3.0.

**Cause.** The slowest seeks waited for one lane that had lost a packet, while busy routers refused to copy its units, or they came in the premiere's first 0.4 s ([traces](../slowest-lane.md)).
Why 0.3.0 had fewer of them was not traced. The p99 of 250 seeks is the third slowest one, and it varies by 100 ms between seeds.

**Fix.** The lanes copy a repeated scene from each other, so that any lane can take over. Over four seeds the p99 fell from 605 to 519 ms.

**Cost.** A burst on nearly saturated tabs stalls for 0.3% instead of 0.1%.

**Tests.** `caches_copy_a_repeated_scene_from_each_other`, `idle_router_sends_the_first_scene_to_every_cache_of_a_waiting_audience` and
`short_seek_reads_single_blocks_from_lanes_that_have_copied_its_scene` each fail without their part.
