# An outage without a leader waited for a revision that was no longer checked

**Found by** an independent model-run test of [an earlier fix](recovered-outage-refunds-played-rentals.md), which was incomplete.

**Symptom.** The last rental of an earlier cut was refunded during an outage. After the tabs had returned, a rental that played to its end
was due a refund.

**Cause.** The outage ended only once every failed read had succeeded, and a revision without rentals is not read again.

**Fix.** A title's check also drops the failed reads of its revisions that are no longer in use.

**Cost.** None.

**Test.** `outage_does_not_wait_for_a_revision_that_has_gone_out_of_use`, with simulated answers. It and the finder's script fail without
the fix.
