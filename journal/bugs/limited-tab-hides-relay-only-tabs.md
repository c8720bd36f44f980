# One slow direct tab kept last replicas from idle relay-only tabs

**Found by** an independent model-run test of the core, on real processes.

**How it showed:** Beside three empty relay-only tabs and a direct tab with a limit of 1 Mbit/s, none of 13 last replicas
was copied in 90 s, and the title was lost. Without the direct tab, all were copied in 5 s.

**Cause:** Relay-only tabs were chosen only if no direct tab had space, and no running copy moved to them.

**Fix:** Last replicas and uploads go to a fast relay-only tab if every direct tab with space is slow, and a copy that is
measured as too slow moves there. A last replica that direct tabs keep rejecting tries both kinds. The mechanism is that of
[the fix for last replicas](limited-tab-blocks-evictions-for-last-replicas.md).

**Cost:** Those copies use routers' egress, within each gateway's limit of relayed copies.

**Test** (simulated): `last_replicas_go_to_relay_only_tabs_beside_a_slow_direct_tab`. On real processes, all 13 packs were
copied in 2 s, in one run of a debug build.
