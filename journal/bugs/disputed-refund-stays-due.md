# The refund of a disputed payment stayed due for ever

**Found by** an independent model-run test.

**Symptom.** It was requested every 10 s, and `/healthz` kept the fault.

**Cause.** Every refusal counted as transient.

**Fix.** The dispute settles it. After `charge_disputed`, the storefront fetches the disputes that it lacks.

**Cost.** The API key must be allowed to read disputes.

**Test.** `dispute_leaves_the_earnings_until_it_is_won_and_makes_no_refund_due`. "a dispute whose events were lost leaves the
earnings until it is won".
