# Due refund not sent

Found by an independent model-run test of the storefront. The refund of a 10-year rental of a title that was gone for
good was never sent.

**Cause.** Every running rental's refund waited for its end.

**Fix.** A deletion or an ended delegation sends it at once, and other denials after 30 days. The rental ends before the
request.

**Cost.** With Stripe, `undelete` finds the paid rentals refunded.

**Test.** `refund_of_a_long_rental_waits_only_for_a_title_that_may_return`.
