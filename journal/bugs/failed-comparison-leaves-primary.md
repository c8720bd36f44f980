# One refused connection moved an instance to a stale copy

**Found by** an independent model-run test.

**Symptom.** It lost every purchase since a mistaken promotion.

**Cause.** The periodic comparison took the best of the hosts that answered.

**Fix.** It is removed, and at a start a locked host counts as in use.

**Cost.** [new-instance-keeps-former-primary](new-instance-keeps-former-primary.md) is open again.

**Test.** Its script.
