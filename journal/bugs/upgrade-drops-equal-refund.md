# A refund that equals one from before the upgrade is dropped

**Found by** an independent model-run test.

**Symptom.** With another provider, its event got 204.

**Cause.** 0.4.0 has not stored `webhook-id`, so the event may be a repetition.

**Fix.** Open: both cases have the same event and the same rows. A limit by age was rejected, because an operator resends old events after a restore, and a refund that counts twice can end a rental.

**Cost.** None.

**Test.** Its script.
