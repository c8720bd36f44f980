# The intact blocks of a damaged last replica were never copied

Found by an independent model-run test that followed earlier leads. 14 of 20 segments were readable from one tab, three
empty tabs received nothing, and none was readable after that tab closed.

Cause: a copy ended at the first block without a source, and a store had no form for a pack with gaps.

Fix: if whole packs do not suffice for parity and the pack has under three corrupt replicas, the order allows missing
blocks. The tab writes an ordinary record with zeros in the gaps, and a hash tree from the proofs of the other blocks. It
reports the replica as corrupt, so the replica never counts and is deleted once the pack is whole again. It never
overwrites a record.

Cost: one field in `CopyOrder` and `Placement`; the stored format is unchanged. The search for the end of a gap has a
resolution of half the gap, so that a missing file takes dozens of fetches and not thousands. Partial replicas are not
challenged, so three tabs that falsely claim corrupt replicas prevent them. One whose source left early counts among the
three. A browser writes a partial record on the worker that serves seeks.

Tests: `damage::intact_blocks_of_an_unrecoverable_last_replica_outlive_its_tab` and
`partial_record_serves_exactly_the_ranges_of_its_blocks`.
