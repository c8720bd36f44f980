# slow-path-taken-for-slow-downlink

**Found by** an independent model-run test of seeks.

**Symptom.** With a congested path from its gateway, a viewer without UDP needed 2.5 to 4.5 s per seek beside an idle, fast standby.

**Cause.** The slow push was the only sample of the downlink's rate, so the receive window had no room for a duplicate, and only duplicates
could have raised the rate. The few that it allowed could also go to the same router, whose second path looked idle.

**Fix.** After its deadline, a viewer's seek requests on another connection each unit that is predicted to arrive over 500 ms late
(`plan_late_copy`). Units that the sender can still discard need no room in the window. Of the others, twice the measured rate times the round trip
may be outstanding twice: about one unit on a full downlink, and a growing number otherwise. No faster copy uses the same connection and origin.

These reads are `HoldersIfIdle` (new in wire version 3) or `UpstreamIfIdle`, which a router with over 100 ms of seeks queued refuses. After two
refusals the path gets no more of them, so the multiplied requests of [real-machines.md](../real-machines.md) have a fixed bound here.

**What failed.** The first version sent further optional reads while one was outstanding. The router admitted 24 units and refused the next 10,
and since a refusal names only the path, the viewer requested all of them again. A router's path now gets one only if at most two units are queued.

**Tests.** `viewing/late_seeks.rs` (simulated): `cold_seek_reads_from_the_standby_if_the_gateways_path_is_slow`, 7.8 s without the fix. The script's
seeks on real processes took 671 to 1,044 ms.

**Cost.** See [the table](late-seeks-on-lossy-paths.md). Each seek still starts on the slow gateway.
