# A tab with a download limit stalled a reconstruction

**Found by** an independent model-run test of the core.

**Symptom.** A tab with a 1 Mbit/s download limit decoded a stripe, and a 32 MiB title stayed unreadable for over 90 s
beside three idle tabs.

**Cause.** Helpers were ranked by uplink alone, and kept their share while they read one row per minute.

**Fix.** Helpers are ranked by the least of their uplink, download limit and saturated rate. From 20 s on, a share that
is less than a quarter complete moves once if an idle tab and the sources of every row are four times as fast as its
measured rate. The first attempt moved only decodings from trusted holders, and the script still failed: its decoding
begins while the returning holders are on probation.

**Cost.** A moved share reads up to a quarter of its bytes again.

**Tests.** Simulated, in `durability/slow_tabs.rs`: `tab_with_a_slow_downlink_does_not_delay_a_reconstruction` and
`decoding_that_began_during_the_probation_of_its_sources_leaves_a_slow_tab`.
