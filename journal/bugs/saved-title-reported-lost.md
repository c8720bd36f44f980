# A saved title was reported as lost

**Found by** an independent model-run test, which saw `catalog titles` say `lost` for 0.5 s after `upload` said "Saved".

**Symptom.** For up to a second after an upload, `catalog titles` omitted a new title (8 of 8), or gave a repaired one its
earlier state. A restarted router called every title `lost` until its tabs had registered, also in `status` and on the
dashboard. So did a router that lacked another's latest directory updates, also in the storefront's check.

**Cause.** `catalog titles` returned the latest periodic scan. Every report also took a replica that the local directory
lacks for absent, although the directory and the catalog arrive on separate connections.

**Fix.** `catalog titles` passes a read barrier and scans. Before a router reports an unreadable state, it sends a barrier
through each directory stream, whose answer follows that gateway's updates, and waits until every online archive has listed
its packs. If that takes 5 s, or tabs may be missing because routers failed, the state is unknown.

**Cost.** Two mesh requests in wire version 3, and one round trip per scan. `catalog titles` takes as long as a scan, and 4 s
more without a leader. A router without a majority reports no loss.

**Limit.** If a gateway fails before its updates reach a router, that router lacks them until the tabs register at their standby.

**Tests.** `monitoring::title_is_listed_as_readable_as_soon_as_it_is_saved`,
`monitoring::restarted_router_reports_no_loss_before_tabs_have_registered`, and the simulated
`requests::router_whose_directory_is_behind_reports_no_loss`.
