# Hot seeks in a small cluster waited for the router's uplink

**Found by** an independent model-run test of [an earlier fix](premiere-few-caches.md), which caused it.

**Symptom.** With one router of 10 Mbit/s, three fast holders and four empty tabs of 1 Mbit/s, 22 to 44 of 48 concurrent
seeks to one scene took over 2 s. The median was 1.6 s with 20 Mbit/s and 0.88 s with 100, and no seek was late. With
0.2.0 it was 0.38 s at 10 Mbit/s.

**Cause.** A second viewer of a scene moved from the holders to the lanes without any comparison of the two. The router
needs 1.2 s to fill the caches with a segment of 1.5 MB, and a slow cache 1 s to send one lane to one viewer. The earlier
fix exposed small clusters to this. With a tab for every lane, it happened before that fix too.

**Fix.** The router charges each cache for the empty lanes that it also serves, and leaves a read to the holders in two cases:

- A lane's caches sustain a lower rate than the holders that the viewer can connect to. Those count with their uplinks
  divided by the number of routers, since every router has its own caches but the same holders.
- The fill and the slowest cache's queue would take over 600 ms for a seek, or the segment's duration for playback, and
  longer than the holders need for the reads that they got in this way. So a large audience still moves to the lanes.

**Cost** (simulated). None in `internet.toml`, seeds 1 to 3. In `premiere-few-caches.toml`, seeds 1 to 4, the mean stall stayed at
0.11% with 15 tabs, and rose from 0.05 to 0.37% with 9.

**Test** (simulated). `hot_seeks_read_fast_holders_instead_of_slow_lanes` has partial and complete lanes, with slow caches and
with only a slow router. On real processes, eight runs of the script had no late seek, with medians of 0.30 to 0.56 s. Three runs
beside the simulator's whole test suite had 5 to 33 late seeks. The two of those with a log had sent every seek to the holders, so
they very probably lacked CPU time.
