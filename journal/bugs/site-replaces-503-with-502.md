# The nginx site replaced the storefront's 503 with its own 502

**Found by** an independent model-run test of the [failover between instances](silent-instance-hangs-requests.md), before
its release.

**Symptom.** With one instance, every 503 after the first became an HTML page, so `/healthz` and the API lost the cause.

**Cause.** nginx had a try left after the only backup entry, and found no live upstream.

**Fix.** The site has a backup entry for each try, so the last reply reaches the client.

**Cost.** A 503 is requested three times.

**Test.** `packaging/test-nginx`, whose port 446 answered 502 before the fix.
