# Seeks to different segments of a hot title waited for the router's uplink

**Found by** an independent model-run test of recent fixes, on real processes. It is a regression of
[an earlier fix](hot-seeks-wait-for-slowed-holders.md).

**How it showed:** An announced film of 6 Mbit/s had three unlimited holders, eight idle tabs and a router of 50 Mbit/s. Twelve
viewers sought at once, each to a different segment. In two runs, 17 and 13 of 24 seeks took over 2 s, and up to 3.4 s.

**Cause:** The forecast of a read's fill gave it the router's whole uplink. It ignored the fills that were queued for other
segments, so the lanes never seemed late, and the holders stayed idle. The forecast for playback had the same mistake.

**Fix:** `FillForecast` queues the units of every read that the lanes serve, across titles, and counts each unit once. A seek
waits for the fills of other seeks, and playback for all fills. The rule that chooses between lanes and holders is unchanged.

**Results:** Three runs of the script had no late seek, with maxima of 1.48, 1.51 and 1.79 s. Neither had its variants with routers
of 20 and 100 Mbit/s, nor two runs of the earlier fix's script.

**Limit** (simulated, seeds 1 to 8): Up to 24 viewers played different parts of an announced film of 4 Mbit/s behind one router of
30 Mbit/s, with 15 tabs of 50 Mbit/s. Their mean stall was 21% before the earlier fix and 38% after it, and is now 4.8%. Without the
announcement it is 0. The remainder is [an open bug](announced-playback-stalls-on-router-uplink.md).

**Cost:** Up to three hash lookups for each unit of a hot read. The simulated stalls and late seeks are unchanged in
`premiere-few-caches.toml` (seeds 1 to 24, with 9 and 15 tabs) and `internet.toml` (seed 1).

**Test:** `hot_seeks_to_different_segments_do_not_wait_for_the_router_uplink` (simulated) fails without the fix, with seeks of up to 2.9 s.
