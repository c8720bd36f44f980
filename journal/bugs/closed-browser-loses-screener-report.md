# A browser that quit lost its screener's report

**Found by** an independent model-run test.

**Symptom.** 1 or 2 of 4 plays were counted.

**Cause.** The fix of `audience-can-be-forged` made a report wait for the routers within its request, which a closed connection drops.

**Fix.** The report runs in a task of its own, which the exit awaits. Counting it at the disconnection was rejected: a forger could then prevent every answer.

**Cost.** The exit can take 8 s longer.

**Test.** `screeners_report_counts_if_its_request_is_dropped_and_no_router_answers`.
