# After paying for chapters, a viewer could neither pay for the film nor claim it

**Found by** an independent model-run test.

**Symptom.** A mock of Stripe refused 0.50 USD on an account in EUR.

**Cause.** The minimum depends on the account's currency and the exchange rate, which the storefront's table lacks.

**Fix.** If Stripe answers `amount_too_small` for a credited order, the checkout waives the remainder and returns to the film's page.

**Cost.** The page shows that remainder until then.

**Test.** `only_the_remainder_that_the_provider_has_refused_is_waived_and_not_on_a_television`.
