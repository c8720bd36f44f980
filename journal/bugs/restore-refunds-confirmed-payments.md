# A restore judged confirmed payments again

**Found by** an independent model-run test.

**Symptom.** It refunded a repeated rental, one of a film that was briefly unavailable, and one that a pass had overtaken.

**Cause.** The replay used the admission of a new payment.

**Fix.** A replay refuses only on a record. See [the replay](../restore-replay.md).

**Cost.** Each refusal adds one ID to the routers' set.

**Test.** `replay_admits_a_repeated_rental_of_a_title_that_is_unavailable_meanwhile`.
