# Damaged replicas

## Problem

A store deleted a record at its first corrupt block. If that was the last replica, 1,023 intact blocks went with it. Two replicas
with different bad blocks hold a whole pack between them, and repair itself destroyed both, because its reads found the damage.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where the state is | Probation, which exists, but is per tab: one bad sector would replace 320 replicas | A third state per replica, in a separate map of the directory, so the dense pack table is unchanged |
| How blocks are merged | A refusal that names the bad blocks. Readers, relays and caches would all need it, and released programs cannot decode it | The copying tab halves each range that every source refuses. A bad block costs about 20 fetches and up to one pack of wasted bytes |
| When it is deleted | Once another replica counts. That one may have damage that nobody has read yet | At three counted replicas, of which one is then a fresh copy |
| A cluster with no other tab | Delete, then copy | The copy replaces the record, after the whole pack is verified |

A full tab would keep the damaged record in the space that its replacement needs, so it gives the record up after 60 s if two
other replicas count.

## Not done

- A viewer cannot merge: if every replica is damaged within the same chunk, the read fails until repair has merged them.
- A damaged hash tree (0.4% of a record) makes the blocks whose proofs it touches unreadable, although it could be recomputed.
- Blocks of a damaged replica are not used as parity rows.
