# A restore ended without an archive node that waited for its listing

**Found by** an independent model-run test of [an earlier fix](stale-listing-after-move.md), whose regression it was.

**Symptom.** With listings that lag 10 s, a bucket archive that no catalog listed missed the restore's 5 s, although it was
started first. A saved title was missing and a revoked link played, until the node conflicted.

**Cause.** The node wrote its marker only once a router answered, and sent nothing while it waited for the listing.

**Fix.** While its listing is stale, the node asks the router to postpone a pending restore. Writing the marker earlier would
only have narrowed the window.

**Cost.** The restore waits for that listing, unless `--without-archive` names the node.

**Tests.** `postpones_a_restore_while_its_listing_is_delayed` and
`restore_waits_for_an_archive_whose_listing_is_delayed_unless_it_is_skipped`.
