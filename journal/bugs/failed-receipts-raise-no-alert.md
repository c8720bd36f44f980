# A mail server's outage raised no alert

**Found by** an independent model-run test.

**Symptom.** Only `/healthz` reported it.

**Cause.** The metrics had their own list of faults.

**Fix.** Both use one list, and the metric has the kind `mail`.

**Cost.** None.

**Test.** `failed_mail_is_a_fault_of_its_own_kind`.
