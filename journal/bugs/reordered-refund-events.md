# Reordered refund events

Found by an independent model-run test of the storefront. In 2 of 16 orders of events, one refund was booked for two
payments.

**Cause.** An early refund was booked on the order's own row, and copied to each later wrong payment.

**Fix.** The distinct refund events are stored, and all of an order's refunds are derived from that set again after each
event. A refund without an amount that turns out to be a wrong payment's gives the right payment its rental back. Rows
that were already booked twice cannot be told from real refunds, so the migration keeps them.

**Cost.** An adapter that omits `amount` and accepts a wrong payment after it has refunded the right one gets that
refund moved.

**Test.** `one_refund_matches_one_payment_in_every_order_of_events`.
