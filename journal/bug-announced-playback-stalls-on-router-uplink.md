# Playback of different parts of an announced title stalls on the router's uplink

**Open.**

**Found by** a model-run simulation of [the fix for scattered hot seeks](bug-scattered-hot-seeks-wait-for-router-uplink.md). It was
not tried on real processes.

**Symptom** (simulated, seeds 1 to 8). Up to 24 viewers play different parts of an announced film of 4 Mbit/s behind one router of
30 Mbit/s, with 15 tabs of 50 Mbit/s. Their mean stall was 4.8% in the scenario that found it. The test's scenario has the same rates
and its own schedule of seeks: it stalls for 0.4 to 3.6%, 1.4% on average, and four seeds exceed the limit of 1%. Neither scenario
stalls without the announcement.

**Cause** (not traced). The router fills the lanes of an announced title. Probably the fills saturate its uplink before their queue
reaches a segment's duration, so that reads move to the holders too late.

**Attempts.** That fix, which counts queued fills in the forecast, lowered the mean from 38% to 4.8%. Nothing else was tried.

**Expected failure** (simulated). `different_parts_of_an_announced_title_play_without_stalls`.
