# hot-seek-stays-on-slow-router

**Found by** an independent model-run test of seeks.

**Symptom.** In a hot title, a viewer without UDP read every seek from its congested gateway, in 3.6 to 3.9 s, and never from its standby.

**Cause.** One router never repeated another's hot blocks, because routers are busy together. A trickle also prevents the probe timeout.

**Fix.** That of [slow-path-taken-for-slow-downlink](slow-path-taken-for-slow-downlink.md): the standby itself decides whether it is busy.

**Tests.** `viewing/late_seeks.rs` (simulated): `hot_seek_reads_from_the_standby_if_the_gateways_path_is_slow`, 11.9 s without the fix, and
`late_hot_seek_sends_a_busy_standby_two_optional_reads`. The script's seeks on real processes took 820 to 885 ms.

**Cost.** About two refused reads per late seek at an overloaded router. Reads at playback priority still stay on the slow router.
