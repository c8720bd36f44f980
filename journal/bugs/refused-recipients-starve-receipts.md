# Refused recipients kept other receipts waiting

**Found by** an independent model-run test.

**Symptom.** After 110 refused addresses, a valid one got no attempt in 420 s.

**Cause.** Any failure ended a run, and the queue had no order.

**Fix.** A run continues after a refusal of one mail, and repetitions come last. The valid address waited 4 s.

**Cost.** A permanent refusal is still repeated, up to the daily limit.

**Test.** `https_storefront_protects_its_cookie_mails_past_refusals_and_saves_reports_at_its_exit`.
