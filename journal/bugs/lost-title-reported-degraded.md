# A lost title was reported as degraded

Found by an independent model-run test of storage. A stripe that had lost 5 data packs of one local group was never
reconstructed, but `status` said `degraded` and `lost_count` stayed 0.

Cause: `classify_stripe` assumed that any `data.len()` rows suffice, which a code with local groups does not guarantee.

Fix: it asks `ParityCode::is_recoverable` for each lost pack, as repair does: first over the rows on tabs, then with the
archives' rows. The cost is up to two eliminations per lost pack in a status query.

Test: `title_health::tests::local_parity_of_another_group_restores_nothing`.
