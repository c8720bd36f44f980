# Any object under a literal prefix hid the store of 0.4.0

**Found by** an independent model-run test of [another fix](escaped-prefix-hides-copied-store.md), before its release.

**How it showed:** Beside the empty `cinéma/` that a console writes for a new folder, an upgraded archive created a new store there. Titles that only its former store in `cin%C3%A9ma/` had were lost until that was opened again.

**Cause:** Any listed object counted as a store, and the literal prefix came first.

**Fix:** Only packs and an identity count. The encoded prefix wins if it has packs, because the earlier release was using it.

**Cost:** Up to two listings at start for such a prefix.

**Test:** `other_objects_under_the_literal_prefix_do_not_hide_an_encoded_store`.
