# A repeated `rentals --revoke` revoked nothing

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `catalog restore --backup-only` undid a rental's revocation. The owner's repeat reported success, and the
link still played.

**Cause.** The storefront deleted a revocation once the routers had confirmed it, and ignored a rental that was already
revoked.

**Fix.** It keeps the confirmed revocations, and the owner's command sends those of the viewer and title again.

**Cost.** One row for each revoked ticket. A refund's revocation is repeated only by the same command, like every other
revocation that the restore has lost. Those that 0.2.0 sent are not stored.

**Test.** `repeated_revocation_queues_its_tickets_again_and_no_running_rentals_ticket`.
