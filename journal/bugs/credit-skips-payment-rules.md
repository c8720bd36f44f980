# A wholly credited film skipped the rules for payments

**Found by** a model-run reading of the code.

**Symptom.** A TV could spend the credit, also beside a pending payment, and on an answer of the routers that was 5 s old.

**Cause.** The claim took the path of a free offer.

**Fix.** [One check](../sale-admission.md) admits all sales.

**Cost.** One more read for each claim.

**Test.** `credit_is_not_spent_beside_a_pending_payment_for_the_film`, `only_the_remainder_that_the_provider_has_refused_is_waived_and_not_on_a_television`.
