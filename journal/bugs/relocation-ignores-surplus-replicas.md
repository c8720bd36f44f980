# Chunks could be relocated out of a readable pack

**Found by** a model-run review, and confirmed in simulation.

**Symptom.** While a pack had only a surplus replica, which viewers read, routers accepted a `RelocateRevision` that pointed its chunks
at other bytes. A stolen owner's key could thus break working links without a deletion.

**Cause.** `authorize_relocation` looked only at counted replicas.

**Fix.** It uses the health from which title states are derived, which includes surplus and over-quota replicas. Damaged replicas still
do not bar a relocation, because they might block a repair for ever.

**Cost.** None.

**Test** (simulated). `repair::relocation_is_refused_while_a_surplus_replica_is_readable`.
