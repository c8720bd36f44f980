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

## Damage that nobody reads

The third [promise check](promise-check.md) left two packs with a damaged replica that `status` still counted. A tab is audited
once a minute, so one bad block among the 327,680 of a full store had an expected life of 228 days. Stores were already verified at
start, so the gap was the running tab, and above all the long-lived one.

| Option | Verdict |
| --- | --- |
| More audits | Every block would cross the tab's uplink and a router |
| A whole-record check in each driver | Three implementations, and 16 MiB of memory per step |
| **The state machine requests ordinary slice reads** | Chosen. Stores already verify those and report damage, so no driver changed |

The rate is 1 MiB/s, half of what repair writes to a Navalia tab. It comes as four reads of 256 KiB on one timer per second. A bucket
is exempt, because it has its own checksums and would charge for 60 TB a month.

| Cost | Measured |
| --- | --- |
| Four release-build tabs, 150 MiB title, 60 idle seconds | 0.09 to 0.10 s of CPU each, pings included; RSS 11.0 to 11.3 MiB |
| `navalia.toml` at 1/40 scale, 300 s, one run each on a busy machine | 3% more simulator events; 25.6 s before, 27.5 s after (under a profiler, with other commits) |

The first pass starts at a random pack. It used to wait its 20 s again when it wrapped around, which the fourth promise check measured.
It now continues at once, with the same rate and batches.

Writing it exposed a race. A tab reports damage once, and a report during a new replica's first challenge was overwritten when that
challenge passed, so the replica counted forever. The gateway now remembers the withdrawal in the order.

## Not done

- A viewer cannot merge: if every replica is damaged within the same chunk, the read fails until repair has merged them.
- A damaged hash tree (0.4% of a record) makes the blocks whose proofs it touches unreadable, although it could be recomputed.
- Blocks of a damaged replica are not used as parity rows.
