# One error from Stripe delayed a share's refund by a day

**Found by** an independent model-run test.

**Symptom.** Each repetition got the stored status 500.

**Cause.** The idempotency key changed only with a refund.

**Fix.** It also changes after two server errors, with a list without the refund before each.

**Cost.** If Stripe creates the first refund more than 20 s after its error, the share is refunded twice, within the payment.

**Test.** `share_is_requested_in_tens_of_minor_units_and_with_a_new_key_after_a_stored_error`.
