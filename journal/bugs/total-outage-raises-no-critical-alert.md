# A total outage raised no critical alert

Found by an independent model-run test of monitoring.

**Symptom.** With all routers stopped, `BlindcastNoLeader` was not even pending.

**Cause.** `max` over no series is empty, not 0.

**Fix.** The rule is `absent(blindcast_is_leader == 1)`. The rules that need a router's figures stay silent in that
case, which this alert covers.

**Cost.** The alert also fires when Prometheus cannot scrape the leader.

**Test.** `packaging/alerts.test.yml`: "an outage of all routers is critical".
