# A late payment for an ended showing oversold the next one

**Found by** an independent model-run test.

**Symptom.** Three bank debits gave an encore 5 tickets for 2 seats.

**Cause.** The order's held seat was looked up without its showing, and its number was sold in the new one.

**Fix.** The lookup names the showing.

**Cost.** None.

**Test.** `late_payment_for_an_ended_showing_takes_only_a_free_seat_of_the_next_one`.
