# A phone from 0.4.0 lost a rental that was paid after the upgrade

**Found by** an independent model-run test.

**Symptom.** The laptop's next address took it away.

**Cause.** Only rentals from before the migration were shared.

**Fix.** So is one whose order is from before it, or has been replayed. An order that is still pending at the change stays with the sender alone.

**Cost.** None.

**Test.** `migrated_browser_keeps_the_rental_of_an_order_that_was_pending_at_the_migration`.
