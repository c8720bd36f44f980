# Studio did not warn of an earlier version that was `damaged`

**Found by** an independent model-run test of recent changes.

**Symptom.** The badge lacked "except earlier links" while an earlier link did not play (2 of 2).

**Cause.** A regression of [the new state](mergeable-pack-reported-lost.md): Studio tested only for `lost`.

**Fix.** It tests for both. No other consumer compares a reported state with `lost` alone, except to count each state.

**Cost.** None.

**Test.** `health_names_an_earlier_version_that_is_damaged_or_lost`.
