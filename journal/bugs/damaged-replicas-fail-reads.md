# A seek to a chunk whose replicas are all damaged is late or fails (open)

**Found by** an independent model-run audit, from reading.

**How it showed** (simulated): With one bad block in each replica, a seek took 0.2 s. With every third block bad in each, and no store that takes the merged pack, seeks to a chunk of 1.5 MB took 1.4 to 16 s, and some relayed ones failed.

**Cause:** A refusal names no block, so a fetch gives up that holder for all of its units, and gets the others by trial through the relays.

**Untried fix:** A refusal that names the damaged unit, and a path that stays open for the other units.

**Expected failure:** `chunk_is_read_from_replicas_that_are_damaged_in_different_blocks` (simulated).
