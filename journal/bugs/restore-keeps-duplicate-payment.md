# A restore kept a duplicate payment from its downtime

**Found by** an independent model-run test.

**Symptom.** 0.4.0 refunded it.

**Cause.** A replay admitted every payment without a marker of its refusal.

**Fix.** It refuses one if the viewer has rented the same between its checkout and its payment, for a period that cannot have ended.

**Cost.** If two lost payments' events had arrived in reverse order, the replay refunds the later payment, which was admitted.

**Test.** `replay_refuses_a_payment_only_if_an_earlier_rental_has_certainly_covered_it`.
