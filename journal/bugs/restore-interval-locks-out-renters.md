# A storefront without the record of a restore gave renters revoked links

**Found by** a model-run review, and shown by an independent model-run test of recent changes.

**Symptom.** After a restore and one revocation, the replaced data directory was started again, or its backup restored with
the clock inside the lost interval. Each link of a paid rental was revoked, and no refund was due (2 of 2 each).

**Cause.** Only the restored database knew which ticket IDs the routers refused. It was the remainder of [an earlier
bug](second-restore-locks-out-renters.md).

**Fix.** Routers [revoke rentals](../rental-revocation.md), not intervals of ticket IDs, so a revocation stops no other rental.

**Test.** `revocation_stops_one_rental_across_restores` on real processes: the link of a rental that the backup lacks still plays
after another rental's revocation.
