# A clean restart dropped the last audience reports

**Found by** an independent model-run test.

**Symptom.** 10 of 40 plays counted.

**Cause.** Reports were saved every 5 s, and not at the exit.

**Fix.** They are saved after the last request.

**Cost.** The exit can take 5 s longer without a database.

**Test.** `https_storefront_protects_its_cookie_mails_past_refusals_and_saves_reports_at_its_exit`.
