# A failing refund was repeated every 10 s

**Found by** an independent model-run test.

**Symptom.** After 6 hours of that, a reconciliation needed 47,630 requests.

**Cause.** Nothing backed off, and each failed refund listed all of its payment's again.

**Fix.** The delay doubles up to a day, and each payment is listed once. The same case takes 2 s.

**Cost.** A refund can wait a day after its cause has ended.

**Test.** `delay_after_failed_refunds_doubles_up_to_a_day`.
