# Coordinators canceled each other's evictions without end

**Found by** `sweep`, in the simulator.

**How it showed:** In seed 4280004596, nine packs stayed at one replica while two had three. Routers ordered a deletion every 4 s, and none took effect.

**Cause:** One coordinator chose a pack's third replica, and another its second. Each target was the other's witness, so both nonces became invalid, and the routers' scans kept their phases.

**Fix:** A second replica is a candidate in only half of the scans, at random. Two evictions of the third cannot conflict.

**Cost:** Where a single second replica can give way, that takes 4 s longer on average.

**Test:** `coordinators_do_not_cancel_each_others_evictions_forever` (simulated).
