# A flipped bit in a record's prefix lost an intact pack

Found by an independent model-run test of storage. Three last replicas with one flipped bit in the hash tree or the
preamble made a title `lost`, although every pack byte was intact.

Cause: every read needed the stored prefix, and nothing recomputed it.

Fix: when a check or a read fails, the native and the browser store hash the pack. If it matches its ID, they overwrite
the prefix in place. A bucket or a read-only volume keeps the prefix in memory instead. `verify-store` counts such a
record as intact.

Cost: one whole read per damaged record and process, which delays the refusal of the first read. A record with damage in
both its tree and its pack still loses the blocks whose proofs need the damaged node.

Tests: `restores_a_damaged_prefix_at_a_read_and_at_start`, and "last replicas with a damaged prefix stay readable" in
`volunteer-recovery.test.js`.
