# Waiting viewers downloaded a revoked title before their router had the checkpoint

**Found by** an independent model-run test of [tabs as witnesses](../tabs-as-witnesses.md).

**Symptom.** After a rollback of three routers, retrying viewers got the title in 11 of 20 trials.

**Cause.** A gateway published a tab's replicas at once, and forwarded its checkpoint only on the next tick.

**Fix.** It forwards the checkpoint when it gets it, and first on each new connection to a router.

**Test.** `missing_checkpoint_precedes_every_later_message_to_another_router`.
