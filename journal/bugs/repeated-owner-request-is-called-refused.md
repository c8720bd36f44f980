# An applied publication was reported as refused

**Found by** an independent model-run test.

**Symptom.** An instance died after its commit, nginx repeated the request, and the command said "refused".

**Cause.** A known nonce got 403. The client also called every 5xx but 502 a refusal, although a commit can succeed without an answer.

**Fix.** A known nonce gets 502, before any other check, and says that the request has been applied. No 5xx is called a refusal. Storing the first reply was rejected, because it can hold voucher codes.

**Cost.** One read for each owner's request.

**Test.** `request_that_a_proxy_repeats_is_reported_as_applied`.
