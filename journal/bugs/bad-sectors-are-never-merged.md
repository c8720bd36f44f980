# Replicas with bad sectors were never merged

Found by an independent model-run test of storage. A title whose replicas each had one sector that returned `EIO` could be
downloaded, but was `safe` at first, then `lost`, and never repaired.

Cause: repair never read an `Unavailable` replica. After a failed check at start, the retry read only block 0.

Fix: such replicas are fallback sources like corrupt ones. The retry of a fault at an unknown position reads the whole
pack, 1 MiB at a time.

Cost: if a last replica's file is missing, one failed copy precedes its reconstruction.

Tests: `damage::merges_replicas_with_different_bad_sectors` and
`damage::never_counts_a_replica_with_a_bad_sector_that_was_found_at_start`.
