# Failed probes shortened a loss that the leader later confirmed

**Found by** an independent model-run test of the first attempt at [another fix](leaderless-outage-consumes-rentals.md).

**Symptom.** Of five rentals that lost 35 of their 40 s, two were due a refund.

**Cause.** Compensating failed reads marked the revision as available, so the denial that followed counted only from then.

**Fix and cost.** Those of that fix's second attempt.

**Test.** `failed_reads_do_not_shorten_a_loss_that_the_leader_confirms_later`, with simulated answers. It fails if the end of an outage marks
the revision as available until then. The finder's script on real processes fails with the first attempt and passes with the second.
