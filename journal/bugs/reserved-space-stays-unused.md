# Gaps stay free while packs have one replica (open)

**Symptom.** When the tabs hold only about two replicas, no third replica starts, although short packs would fit into the gaps.

**Attempts** (simulated, sweep seed 27 with six parity packs). Releasing the space while no mean pack fits left 35 packs that fitted without a replica. Releasing it
after 10 s in which the number of last replicas did not change left 3, which evictions and refills then kept in turn.

**Undone.** Neither fixes it. A long pack may also need several evictions on one tab, and short packs could refill each gap in between. A last replica is
worth more than these third ones.
