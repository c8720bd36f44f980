# Slowed holders hid idle archives from seeks to a hot pack

**Found by** an independent model-run test of the core, on real processes.

**Symptom.** The three holders of an announced title of 6 Mbit/s fell to 1.5 Mbit/s beside two idle archives. In three runs, 15 of 26
seeks of one viewer took over 2 s, up to 4.3 s.

**Cause.** [An earlier fix](slow-holders-hide-archive.md) added fallback sources only to a router's late fills of cold packs. A hot fill
got them after 500 ms without any slice, which a trickle prevents.

**Fix.** A router also adds them to the hot fill of a seek after 500 ms. They own no stripe of the pack, and take only units that would
need over 500 ms more.

**Cost.** An archive sends those units. The simulated `swarm.toml` and `peak.toml`, and `internet.toml`, are unchanged.

**Test.** `slowed_holders_do_not_hide_the_archive_from_hot_seeks` (simulated) fails without the fix. In two runs of the script, the seeks
took 0.6 to 1.2 s.
