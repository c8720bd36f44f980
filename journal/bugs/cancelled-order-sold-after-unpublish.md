# Cancelled order sold after unpublish

Found by an independent model-run test of the other tests' leads. A canceled order was paid after `unpublish`, and
started a rental.

**Cause.** Settlement did not look at the offer.

**Fix.** A canceled or timed-out order is honored only if its offer has the same price; otherwise its payment is due a
refund.

**Cost.** None.

**Test.** `canceled_order_starts_no_rental_once_its_offer_is_withdrawn`.
