# Router outage consumes rental

Found by an independent model-run test of the other tests' leads. A rental was sold and ran out while no router
answered, with no extension and no refund.

**Cause.** Only a denial started the accounting of lost time.

**Fix.** After 10 s without an answer, every title gets `denied_at` without a denial, and the first answer compensates
the rentals by the usual rules.

**Cost.** Shorter outages are not compensated. A fault of the storefront's own network counts as an outage.

**Test.** `outage_of_the_routers_extends_or_refunds_a_rental_sold_during_it`.
