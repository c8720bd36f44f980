# A tab near its daily limit gave up replicas for free space that it could not offer

**Found by** `sweep`, in the simulator: seeds 4280020957, 4280031922 and 4280202422.

**How it showed:** The tab ended with three replicas fewer after a repair, where the sweep allows two.

**Wrong guess:** That its sending used up the volume between evictions and their copies. A limit of two unused evictions changed nothing in 1,000 seeds.

**Cause:** An eviction for the reserve needed only one byte of refillable space, and the gateway's check against concurrent evictions covered only those for a waiting copy.

**Fix:** Both treat it as making space for a pack like its own.

**Result** (simulated): 0 of 600 fresh seeds of the space profiles fail.

**Test:** `tab_near_its_daily_limit_gives_up_no_replicas_for_the_reserve` (simulated).
