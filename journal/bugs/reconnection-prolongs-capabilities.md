# A reconnection over a delayed link prolonged capabilities

**Found by** an independent model-run test.

**Symptom.** An edge served a revoked link for 31.5 s instead of 30.

**Cause.** A late report of a router's clock was corrected only against the same connection's previous one.

**Fix.** A connection's first report is compared with the earlier reports of that clock. A difference of 10 s or more
still counts as a suspension of the router.

**Cost.** After a shorter suspension, that router's capabilities end as much earlier at a peer that reconnects, until
its next report.

**Test.** `delayed_reports_do_not_set_a_clock_back`.
