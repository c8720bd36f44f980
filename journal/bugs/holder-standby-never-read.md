# holder-standby-never-read

**Found by** an independent model-run test of seeks.

**Symptom.** Routers below 400 Mbit/s never read a holder through its standby, so a congested path to its gateway made seeks take 5 s.

**Cause.** `build_paths` gave such a router one path per holder, even for a starved fill.

**Fix.** A late or starved fill gets both sessions of each holder. For a late one they are reserved until 500 ms later.

**Cost.** With the fix of `slow-holders-hide-archive`, simulated `internet.toml` (seeds 1 to 3) has a p99 of 775, 859 and 723 ms against 807, 846
and 751, and stalls for 0.24, 0.53 and 0.23% against 0.16, 0.47 and 0.10%. Reserving the router's new paths changed none of these.

**Tests.** `viewing/late_seeks.rs` (simulated): `slow_routers_read_a_holder_through_its_standby`.
