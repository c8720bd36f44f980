# A new `cluster_secret` hid a rollback from the tabs' checkpoints

**Found by** an independent model-run test of [tabs as witnesses](../tabs-as-witnesses.md).

**Symptom.** All routers were rolled back past a revocation and got a new secret before they booted. Without an archive, they
served the revoked link.

**Cause.** Routers accepted only checkpoints under their current secret.

**Fix.** The log names the checkpoints' key. Former keys stay accepted until the operator gives up a checkpoint.
Accepting them for good would let the thief of a secret stop delivery after each confirmation.

**Cost.** The thief of a replaced secret can stop delivery once, until `routers confirm`.

**Test.** `checkpoint_under_a_former_secret_counts_until_one_is_discarded`.
