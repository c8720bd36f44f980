# A storefront without the record of a restore gives renters revoked links (open)

**Found by** a model-run review, and shown by an independent model-run test of recent changes.

**Symptom.** After a restore and one revocation, the replaced data directory was started again, or its backup restored with
the clock inside the lost interval. Each link of a paid rental was revoked, and no refund was due (2 of 2 each).

**Cause.** Only the restored database knows which ticket IDs the routers refuse. It is the remainder of [an earlier
bug](second-restore-locks-out-renters.md).

**Not attempted.** The storefront could renew the ID of an unrevoked rental that routers call revoked.

**Test.** `tests/known-bugs/operator/restore-interval-locks-out-renters.py`, which is expected to fail.
