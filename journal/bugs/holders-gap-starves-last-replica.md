# Packs that could not use a gap starved one that could

**Found by** `sweep`, in the simulator.

**How it showed:** In seed 4280002482 a pack stayed at one replica, although a tab had space for it.

**Cause:** That tab was the only holder of eight other packs. Their coordinator saw its space, and retried each every 300 ms, which spent all of the gateway's credits. The ninth task had been deferred earlier, and was never reached.

**Fix:** A task that gateways have refused for lack of space for over a second is deferred too, so that all take turns.

**Cost:** None measured.

**Test:** `packs_that_cannot_use_a_gap_do_not_starve_one_that_can` (simulated).
