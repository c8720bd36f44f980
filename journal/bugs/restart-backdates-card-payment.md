# A card payment without its event was dated at its first attempt

**Found by** an independent model-run test.

**Symptom.** After a restart or a restore, a co-producer with 50% got nothing of it. This was the known issue
`restored-card-payment-has-earlier-shares`.

**Cause.** Only bank debits' events were looked up.

**Fix.** All payment events are, and once for a whole replay.

**Cost.** None.

**Test.** "a restore divides a card payment by the shares at its event".
