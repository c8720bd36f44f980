# Eviction took an upload's replicas before it reported them

Found by an independent model-run test of request histories. With nearly full tabs and a slow archive, 7 of 43 packs
were on two tabs when `upload` reported three.

Cause: a pack was pinned only during its own confirmation, and for 3 s afterwards.

Fix: the lease outlasts the commit, and eviction skips leased packs. A coordinator's catalog may lack a new lease, so a
gateway also refuses to evict a replica that signed a receipt within 5 s.

Cost: the packs of a killed upload are not evicted until its lease expires.

Test: `eviction::eviction_spares_the_packs_of_an_open_lease`.
