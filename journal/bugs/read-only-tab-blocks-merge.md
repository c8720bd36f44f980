# A read-only tab kept full tabs from merging their damaged replicas

**Found by** an independent model-run test of storage. A title stayed `lost` although every block survived.

**Cause.** Without free space, a copy overwrites a corrupt replica, and the coordinator always chose the holder that had reported first.

**Fix.** Each attempt chooses one of those holders at random.

**Cost.** None.

**Test.** `full_tabs_merge_their_replicas_although_one_is_read_only`.
