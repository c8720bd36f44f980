# Refund amount misread

Found by an independent model-run test of the other tests' leads. A partial refund created a payment that was never
made, and a numeric `amount` refunded another payment.

**Cause.** Any unknown amount was taken for a wrong payment, and an invalid one for none.

**Fix.** An invalid `amount` or `currency` gets 400. A lower amount is a partial refund, and an unmatched one waits for
its payment.

**Cost.** Two partial refunds of one amount look like a repeated event.

**Test.** `one_refund_matches_one_payment_in_every_order_of_events`.
