# Partial copies of a lost title kept an intact one from its repair

**Found by** an independent model-run test of storage. An intact title was lost while full tabs kept three copies of an unrecoverable one.

**Cause.** [Partial copies](damaged-last-replica-never-copied.md) never count, so eviction did not see them, and their deletion waits
for three whole replicas.

**Fix.** A gateway remembers the sources of each partial copy. If there were two or more, and all are still online, the copy has no block
of its own, and an endangered pack may evict it. No third partial copy is made while space is low. Keeping only two in all would have been
simpler, but ordinary churn then loses their blocks far sooner.

**Cost.** One set of sources per partial copy on its gateway.

**Replaced.** The gateway forgot the sources when the tab registered again. [The present fix](restarted-tab-keeps-partial-copies.md)
compares the blocks instead, and lists the tests.
