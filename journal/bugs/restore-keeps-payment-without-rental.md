# A restore kept a payment without a rental or a refund

**Found by** an independent model-run test.

**Symptom.** After its refund had failed, a refused payment was paid out to the owner.

**Cause.** Its revoked ID had no marker, so it looked like an owner's revocation.

**Fix.** Every refusal queues the marker. See [the replay](../restore-replay.md).

**Cost.** One more ID at the routers for each refusal.

**Test.** `replay_keeps_the_refusal_of_a_payment_whose_title_has_returned`.
