# An eviction for a decoded pack left another pack with one damaged replica

**Found by** an independent model-run test of storage, as a lead, and confirmed in simulation.

**Cause.** A decoded pack [may evict a second replica](parity-finds-no-space.md). The first had only to pass a challenge, which reads
one block, so the eviction could delete the only intact copy of another block. Only parity could then restore that block.

**Fix.** A tab that would keep a saved pack's only copy also signs a receipt, for which it rehashes the whole pack. The challenge remains,
because it marks the replica as a witness at its gateway. Every other eviction of a saved pack leaves two copies, or a bucket's.

**Cost.** One read of a pack from a tab's store per such eviction. A store that needs longer than the challenge timeout delays it.

**Test** (simulated). `durability/eviction.rs`: `decoded_pack_never_leaves_another_pack_with_only_a_damaged_replica`.
