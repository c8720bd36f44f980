# The copy of a pack whose replicas shared one household was never urgent

**Found by** a model-run review, and confirmed in simulation.

**Symptom.** A title had two replicas in one household, and two of six new tabs had an undeclared 1 Mbit/s downlink. When the
household left 40 s later, 10 of 40 packs had no other replica.

**Cause.** The queue ranks packs by their failure domains, but urgency counted replicas. Only an urgent copy leaves a slow tab.

**Fix.** A copy to a tab is urgent if its pack is unarchived and in one domain. Copies to archives and of archived packs still count
replicas: in a cluster on one network, they would otherwise all precede uploads.

**Cost.** Such copies precede uploads on their sources' uplinks, as they already did in the queue.

**Test** (simulated). `households::copy_of_a_pack_in_one_household_leaves_a_tab_with_a_slow_downlink`.
