# lowered-quota-never-frees-space

**Found by** an independent model-run test of storage.

**Symptom.** With `replication = "demand"`, a tab kept 22 MiB under a quota of 4 MiB.

**Cause.** An excess replica is deleted after three others pass a challenge, but demand mode stops repair at two replicas or none.
Only packs with three replicas were chosen to move.

**Fix.** An archived pack may move at any replica count, and is repaired to three replicas while a tab has an excess or corrupt one.

**Cost.** Moved packs get three replicas, whatever their demand, and a last replica is replaced from an archive. While no three other
tabs have space, the excess stays, as it does for unarchived packs.

**Test** (simulated). `durability/night.rs`: `demand_mode_moves_the_excess_of_a_lowered_quota`.
