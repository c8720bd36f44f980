# Copies to an archive without UDP blocked repair onto relay-only tabs

**Found by** an independent model-run test of the core, on real processes.

**How it showed:** While a slow archive behind a firewall had a backlog, idle relay-only tabs received none of 13 last
replicas in 60 s, and the title was lost.

**Cause:** The archive's copies counted toward the gateway's limit of two relayed copies, but were not subject to it. In
simulation, two ordinary copies to a slow relay-only tab blocked last replicas in the same way.

**Fix:** Copies to archives do not count. For an urgent copy, up to two copies to slow tabs do not count either.

**Cost:** A gateway may relay four copies to tabs, besides those to archives.

**Tests** (simulated): `copies_to_a_relayed_archive_do_not_block_relay_only_tabs` and
`copies_to_a_slow_relay_only_tab_do_not_block_those_of_last_replicas`. On real processes, all 13 packs were copied in 1 s, in
one run of a debug build.
