# A revocation missed a link from between an upgrade and a return to 0.2.0

**Found by** an independent model-run test of [an earlier fix](revocation-misses-link-of-previous-release.md), which caused it.

**Symptom.** After the second upgrade, `rentals --revoke` succeeded, and a link from the first still downloaded 35 s later.

**Cause.** An upgrade renews all ticket IDs. That counted as no change, so no lost interval included them.

**Fix, cost and test.** Those of [rollback-hides-payment-before-upgrade](rollback-hides-payment-before-upgrade.md).
