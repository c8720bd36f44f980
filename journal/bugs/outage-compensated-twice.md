# Outage compensated twice

Found by an independent model-run test of the storefront. After an outage, a payment was refunded and its voucher was
also extended by the refunded period.

**Cause.** The whole denial was added to each running rental.

**Fix.** Rentals have `starts_at`, and a sequence of extensions loses time only from the start of its first running
member.

**Cost.** None.

**Test.** `refunded_period_does_not_also_extend_its_voucher`.
