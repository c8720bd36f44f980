# The dashboard said that a healthy archive lacked commands

**Found by** an independent model-run test of the operator's tools.

**Symptom.** On followers of an idle cluster, 2 to 22% of the samples met the condition of that warning, for up to 7 s.

**Cause.** Each poll causes two reports, and only the second includes the deferred steps of the clock. Routers kept the one
that arrived last.

**Fix.** A router ignores the report of an earlier poll of the same process, and keeps the higher index while the polled
position is unchanged.

**Cost.** None.

**Test.** `stored_index_falls_only_if_a_later_poll_shows_a_loss`.
