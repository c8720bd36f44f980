# A new `cluster_secret` hides a rollback from the tabs' checkpoints

**Found by** an independent model-run test of [tabs as witnesses](../tabs-as-witnesses.md). **Still open.**

**Symptom.** All routers were rolled back past a revocation and got a new secret before they booted. Without an archive, they
served the revoked link.

**Cause.** Routers accept only checkpoints under their current secret.

**Why it stays.** The catalog knows the former public keys, but a secret is replaced because it has leaked, and anybody can
open a tab. Accepting them would let the thief stop all delivery again after each confirmation. Accepting them once, and only
after a reboot that changes the secret, would still give the thief one outage. That was not built.

**Test.** `checkpoint_under_an_unknown_secret_stops_a_revoked_link` is an expected failure.
