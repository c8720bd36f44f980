# A pack whose deletion failed stayed until the node restarted

**Found by** a model-run test of storage, as a lead, and confirmed by a unit test.

**Symptom.** If a bucket refused to delete a removed pack, even briefly, the object stayed for as long as the archive node ran.

**Cause.** The node had already reported the pack as dropped, so no router ordered its deletion again before the next inventory.

**Fix.** The node repeats up to 16 failed deletions per minute, unless it has stored the pack again.

**Cost.** A store that refuses all deletions gets those requests, and logs a warning for each.

**Test.** `repeats_failed_deletions_unless_the_pack_is_stored_again`.
