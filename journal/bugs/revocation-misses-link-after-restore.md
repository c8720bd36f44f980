# A revocation misses a link from before a storefront restore

**Found by** an independent model-run test of the storefront's fixes.

**Symptom.** A viewer added free subtitles to a film rental after the backup, and got a new link. After the restore,
`rentals --revoke` succeeded, and that link played for all 35 s of the check.

**Cause.** A link has the random ticket ID of its newest rental, and a revocation covers only the IDs in the database. A
restore loses those of the lost interval. Refunds were affected too, also those of payments that were recovered from
Stripe.

**Fix.** A rental's ticket ID starts with its creation time in microseconds, so the lost IDs form one interval, which the
restore records. A title's next revocation or refund also sends `RevokeTicketInterval`, and the routers then refuse that
delegate's tickets of the title in the interval. The restore gives every rental a new ID, so current links are not in it.
Routers refuse an interval that ends in their future, because a later restore could issue IDs in it. The storefront's
availability checks use IDs outside all intervals.

**Rejected by reasoning.** A log of IDs in the data directory is lost with it. IDs from the viewer and a counter need the
lost counter, and miss the links of viewers who were joined in the lost interval. Revoking all intervals at the restore
would interrupt every recent viewer.

**Cost.** One more request in wire version 3, one more kind of denylist entry, and one range read per check of a delegated
ticket (not timed). The first revocation also stops other viewers' links with lost IDs: a player fetches a new one if the
database has its rental. Routers learn when each ID was created. A restore adds one row per rental. If the storefront's
clock was ahead at the restore, `rentals --revoke` fails until that time. An ID that a wrong clock put outside the interval
is still missed. Those of 0.2.0 have [their own fix](revocation-misses-link-of-previous-release.md).

**Test.** `revocation_after_a_restore_stops_the_links_of_the_lost_interval` (processes, with the data directory deleted),
`refund_of_a_recovered_payment_revokes_the_link_from_before_the_restore`,
`delegate_revokes_its_own_tickets_of_a_past_interval`, `revocation_of_an_interval_reaches_a_router_without_a_leader`.
