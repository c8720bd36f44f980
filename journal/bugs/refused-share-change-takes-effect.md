# A `co-producer add` that was reported as refused took effect

**Found by** an independent model-run test.

**Symptom.** For a deleted film, or when the routers lost their leader, the share divided later payments.

**Cause.** The change is committed before the routers get its record, whose failure was reported as a refusal.

**Fix.** That error has status 502, and says that the change is in effect.

**Cost.** None.

**Test.** `owner_learns_what_is_in_effect_and_a_pass_is_not_sold_without_a_film`.
