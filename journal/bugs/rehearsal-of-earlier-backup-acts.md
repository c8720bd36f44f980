# A rehearsal of 0.4.0's backup with its own URL acts

**Found by** an independent model-run test.

**Symptom.** A checkout created a live session.

**Cause.** That release has not stored its URL.

**Fix.** Such a copy also probes `BLINDCAST_STOREFRONT` or the client configuration's URL. A restored copy is read-only too if an earlier release with the same key answers. A copy that is given the storefront's URL nowhere still has no record of it.

**Cost.** The field `answers_probes` in `config.json`.

**Test.** `only_the_database_at_the_public_url_acts`, and its script, also with `--before-upgrade`.
