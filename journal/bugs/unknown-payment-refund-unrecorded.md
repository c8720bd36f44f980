# Unknown payment refund unrecorded

Found by an independent model-run test of the clients. After a restore, the failed refund of a payment for an unknown
revision was neither repeated nor listed.

**Cause.** No row recorded the payment, and refund events without an order were dropped.

**Fix.** The payment becomes an order with a due refund. A refund event without an order looks up its session at Stripe,
which repeats the refund if the database lacks the title too. `rentals` cannot list that case.

**Cost.** One request to Stripe for each refund of another product of the account.

**Test.** "a failed refund is repeated if a restore has lost its revision or title".
