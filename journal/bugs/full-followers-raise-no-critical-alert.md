# Full disks on most routers raised no critical alert

**Found by** an independent model-run test of guards and monitoring.

**Symptom.** Commands failed with "no leader", but monitoring showed only a warning.

**Cause.** The rule and the dashboard read only `is_leader`, which stays true while the followers cannot append.

**Fix.** `BlindcastNoReadyMajority` and the dashboard report a critical state when no majority of the routers is ready.

**Cost.** The rule counts all scraped routers, learners included; the dashboard counts voters.

**Test.** `a leader without a majority of ready routers is critical` in `alerts.test.yml`, which fails without the fix,
and `the dashboard reports only what its router can know`, whose majority assertion was not run without it. Both use
simulated figures.
