# A pack stayed at one replica beside many short gaps

**Found by** `sweep`, in the simulator: seeds 88200299, 88200651 and 88300587.

**How it showed:** All other packs had two replicas, and 9% of the quota was free.

**Cause:** Each tab's gap was shorter than the pack, and no replica could give way. The sweep's tabs hold about five packs; a real tab's gap is under 0.4% of its quota.

**Fix:** A shorter pack gets a third replica in one gap. It is chosen so that its last holder in the secret order has another gap, and the ordinary eviction widens that one. A move of any replica would
have more choices, but would let a dishonest tab with a gap displace any honest holder.

**Result** (simulated): The three seeds pass. Of 300 fresh seeds of that profile, 1 fails instead of 2. One move does not always exist, so `reserved-space-stays-unused` remains.

**Test:** `gaps_that_are_each_too_short_for_an_endangered_pack_are_joined` (simulated).
