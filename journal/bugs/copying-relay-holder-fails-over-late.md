# A relay-only holder that copies leaves two silent routers late

**Found by** an independent model-run test of recent changes.

**Symptom.** Both routers of a sole relay-only holder went silent. The first seek took 2.2 to 2.5 s (8 of 8), against 1.4 to
1.8 s before 0f09739f.

**Cause.** A regression of [the longer wait for pongs](relayed-copies-stall-with-three-routers.md).

**Fix.** The wait [follows the measured queue](../relay-window.md), so a copy that causes none does not lengthen it.

**Test** (simulated). `relay_only_tab_leaves_silent_routers_as_soon_during_a_copy`.
