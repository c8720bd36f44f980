# With `relies_on_returns`, a tab stayed above its lowered limit

**Found by** an independent model-run test, on real processes.

**How it showed:** It stored 45 MiB under a quota of 4 MiB, beside four tabs with free space.

**Cause:** An unarchived replica moved only from a pack with three, and repair stopped at two.

**Fix:** It moves from a pack that has its required replicas.

**Cost:** None.

**Test:** `excess_moves_although_closed_tabs_have_lowered_the_targets` (simulated).
