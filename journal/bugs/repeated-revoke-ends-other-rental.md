# After a restore, a repeated revocation ended another viewer's rental

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The owner repeated `rentals --revoke N` after a restore, as the manual says. A new paid rental had got the
ID N, and ended without a refund.

**Cause.** The restore rolled back the sequence of rental IDs.

**Fix.** A restore advances the sequence to the Unix time in milliseconds, so the repeat fails with an unknown rental.
Order and ticket IDs are random, and revision IDs appear in no owner's command.

**Cost.** IDs after a restore have 13 digits. A rental that is recovered from Stripe has a new ID.

**Test.** `repeated_revocation_after_a_restore_ends_no_other_rental`.
