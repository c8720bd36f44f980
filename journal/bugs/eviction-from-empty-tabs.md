# Eviction took replicas from almost empty tabs

Found by an independent model-run test of storage and one of request histories. Uploads deleted 28 to 39 of a title's 99
replicas with 4,700 of 5,120 MiB free. A tab's closure also evicted replicas, and then paused the repair of archived
packs for 30 s.

Cause: an eviction knew only the waiting copy's value, so it could not tell whether it made room. One gateway's
`NoSpace`, from a load that was a second old, counted as a shortage. The pause began when the eviction was planned.

Fix: an eviction names its waiting pack. The coordinator skips that pack's holders, and the gateway refuses if the tab
has the pack or the space. `NoSpace` requests space only after it has lasted for a scan, and the pause begins with the
order to delete. Surplus replicas are the first candidates, whatever the cluster's total free space is.

Cost: a shortage that only gateways see is acted on a second later.

Tests: `eviction::uploads_evict_nothing_from_tabs_with_free_space`,
`eviction::closures_evict_nothing_and_do_not_pause_the_repair_of_archived_packs` and
`eviction::surplus_gives_way_although_the_last_holder_has_free_space`.

The test of closures also passes without the fix, so only the run on real processes shows that part: 20 rounds, each
repaired within 20 s, with no eviction.
