# A clock that was behind backdated a change of shares

**Found by** an independent model-run test.

**Symptom.** A new co-producer got half of an earlier payment.

**Cause.** The change started at the local time.

**Fix.** It also starts after the title's latest payment.

**Cost.** One query.

**Test.** `clock_that_is_behind_dates_neither_a_payment_nor_a_change_of_shares_too_early`.
