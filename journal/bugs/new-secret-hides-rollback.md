# A new `cluster_secret` hid a rollback from the tabs' checkpoints

**Found by** an independent model-run test of [tabs as witnesses](../tabs-as-witnesses.md).

**Symptom.** All routers were rolled back past a revocation and got a new secret before they booted. Without an archive, they
served the revoked link.

**Cause.** Routers accepted only checkpoints under their current secret.

**Fix.** The log names the checkpoints' key. A leader with a new secret keeps the former key only if a rollback is possible, and the first
checkpoint that the operator gives up removes it. Accepting every former key would let the thief of a secret stop delivery after each confirmation.

**Cost.** If a leaked secret is replaced during a reboot of most voters, its thief can stop delivery once, until `routers confirm`.

**Test.** `checkpoint_under_the_former_secret_counts_after_a_possible_rollback_until_one_is_discarded`.
