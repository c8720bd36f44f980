# A restore sold the seat of a voucher's ticket

**Found by** an independent model-run test.

**Symptom.** The guest's second claim got 409.

**Cause.** Only Stripe's tickets had a second record.

**Fix.** Such a ticket leaves a marker, which holds a seat until the voucher is claimed again.

**Cost.** The claim waits for the routers, for at most 2 s.

**Test.** `seat_of_a_lost_voucher_waits_for_it_unless_its_ticket_was_revoked`.
