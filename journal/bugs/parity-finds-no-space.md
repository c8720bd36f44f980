# parity-finds-no-space

**Found by** an independent model-run test of storage.

**Symptom.** After three of six nearly full tabs closed, a film that parity could restore stayed unreadable, while 24 packs had two replicas.

**Cause.** Second replicas took all free space before a decoding finished, and an unarchived pack never lost its second replica.

**Fix.** A decoded pack outvalues a second replica, which goes after the first [is verified](eviction-leaves-damaged-last-replica.md), if no cheaper replica can. Packs
that free enough space go first, and among them parity packs. The gateway keeps the space for the pack without a copy, whose task
precedes second replicas, because those would otherwise spend the gateway's credit on space that they cannot have.

**Remaining.** Only the decoded parts of a data pack justify this eviction. A copy from damaged replicas or from holders on probation may be futile, and
still evicts only third replicas.

**Cost.** About one more pack is left on one tab for each restored pack.

**Test** (simulated). `durability/eviction.rs`: `second_replica_gives_way_to_a_reconstructed_pack`.
