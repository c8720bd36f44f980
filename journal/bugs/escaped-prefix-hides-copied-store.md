# A bucket prefix with accents named another prefix

**Found by** an independent model-run test, on real processes.

**How it showed:** For `s3://films/cinémathèque`, the node started an empty store under the percent-encoded name, and `verify-store` listed nothing with status 0.

**Cause:** The prefix was encoded twice.

**Fix:** It is taken literally, unless the encoded form has packs or the only identity. The first version took any object for a store, which [hid an upgraded one](prefix-marker-hides-upgraded-store.md).

**Cost:** Up to two listings at start for such a prefix.

**Test:** `prefix_is_literal_unless_only_its_encoded_form_has_a_store`.
