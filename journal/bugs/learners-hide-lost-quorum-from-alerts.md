# Learners hid a lost quorum from the alert rules

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Three of five voters had full disks beside two learners. Every command failed, and no critical alert was pending
(2 of 2).

**Cause.** `BlindcastNoReadyMajority` counted all routers.

**Fix.** The status and the metrics have `is_voter`, and the rule counts the ready voters.

**Cost.** None. Learners still replace only silent voters, and none without a quorum.

**Test.** `a leader without a majority of ready voters is critical` in `alerts.test.yml`, with simulated figures.
