# A viewer in a rental's grace period entered a sold-out premiere

**Found by** an independent model-run test.

**Symptom.** That viewer got a sealed link without a seat.

**Cause.** Any link of a title with a showing was sealed and issued.

**Fix.** While a title has a showing, only its tickets have a grace period.

**Cost.** That viewer's earlier link plays on, but cannot be fetched again.

**Test.** `grace_period_of_an_earlier_rental_is_no_ticket`.
