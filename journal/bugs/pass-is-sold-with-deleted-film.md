# A pass's voucher was spent although a film had been deleted

**Found by** an independent model-run test.

**Symptom.** That lasted for 5 s after the deletion.

**Cause.** Passes accepted an older answer of the routers than films did.

**Fix.** [All sales](../sale-admission.md) that spend anything ask again.

**Cost.** One question for each film of a pass.

**Test.** `owner_learns_what_is_in_effect_and_a_pass_is_not_sold_without_a_film`.
