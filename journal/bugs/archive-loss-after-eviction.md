# One directory archive was the only copy of most titles

Found by an independent model-run test of storage. With four tabs of 32 MiB and nine uploads of 12 MiB, the loss of the
only archive left 6 to 8 titles unreadable.

Cause: a last replica was evicted on the receipt of the only enrolled archive, even a single directory.

Fix: that needs receipts from two archives or a bucket, and a read barrier. The headroom counts the replicas that cannot
be evicted, and the refusal names the cause and the remedy.

Cost: the same run saves 6 of the 9 uploads and refuses the next. All 6 are readable without the archive.

Test: `eviction::one_directory_archive_never_becomes_the_only_copy`. Two tests in `night.rs` that evict last replicas
have a second archive.
