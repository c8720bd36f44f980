# Churn made one directory archive the only copy

**Found by** an independent model-run test of storage. After six full tabs were replaced one by one, 4 to 6 of 56 packs had no replica
beside 38 to 40 with two, and the loss of the archive lost a title.

**Cause.** The [earlier fix](archive-loss-after-eviction.md) guarded only eviction. Repair valued an archived pack's first replica
like its second, so older second replicas took a new tab's space, and a first one could not evict them. The headroom also omitted
packs without a replica.

**Fix.** Without two archives or a bucket, the first replica has a risk of its own, `SingleDisk`, between unarchived and archived packs.
It evicts any replica that an upload could, and may go to a relay-only tab. The headroom counts one replica of each such pack.

**Cost.** With one directory archive and too few tabs, they hold one replica of many packs instead of two or three of the watched
ones, so the archive sends more. Uploads are refused until one replica of every pack fits. The same applies while one of two
archives is offline. In one simulated run of `night-small.toml` before and after, the archive sent 14.1 and 14.5 GB, and 10.6 and 11.6% of
viewers' bytes, and no seek was late.

**Tests.** `churn_does_not_leave_one_directory_archive_as_the_only_copy`,
`first_replicas_evict_second_ones_when_one_of_two_archives_is_lost` and `packs_that_only_one_directory_archive_has_count_in_the_headroom`.
