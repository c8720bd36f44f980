# A store that was erased during writes never opened again

Found by an independent model-run test of storage. After `rm -rf DIR/*` during an upload, the tab logged "1 packs but no
cluster file" for ever.

Cause: a pack that was written during the erasure remained, and packs without a cluster file do not open.

Fix: before it reopens a directory, a running node writes the cluster file if it knew every remaining record. It also
writes the file if that alone disappears, as when a slow erasure reaches it after the store was reopened.

Cost: one more small read per second. A process that ends within the second after the erasure still refuses the store,
because nothing then names the packs' cluster.

Test: `tab_keeps_the_packs_that_an_erasure_leaves`.
