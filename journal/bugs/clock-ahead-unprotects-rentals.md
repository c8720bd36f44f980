# A start with the clock ahead unprotected running rentals

**Found by** an independent model-run test.

**Symptom.** `delete` needed no `--force`, and refunded nothing.

**Cause.** That of [clock-ahead-voids-tickets](clock-ahead-voids-tickets.md).

**Fix.** The same.

**Cost.** None.

**Test.** `rental_is_protected_until_its_own_expiry_after_a_start_with_the_clock_ahead`.
