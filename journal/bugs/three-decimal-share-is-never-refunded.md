# A share in a currency with three decimals was never refunded

**Found by** an independent model-run test.

**Symptom.** Stripe refused each request for 3.333 KWD.

**Cause.** It takes such amounts only in tens of minor units.

**Fix.** The request is rounded up, which also serves the passes that have been sold.

**Cost.** The other shares bear up to 0.009.

**Test.** `share_is_requested_in_tens_of_minor_units_and_with_a_new_key_after_a_stored_error`.
