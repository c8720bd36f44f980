# An operator's command failed beside two healthy routers

**Found by** an independent model-run test, as a lead.

**Symptom.** `member list` failed in 2 of 3 runs while one follower could not connect to the leader.

**Cause.** The client took the first router that heard a leader.

**Fix.** It takes a follower only after a read barrier through it.

**Cost.** One more round trip if a follower answers first. Not measured.

**Test.** `operator_avoids_the_followers_that_do_not_reach_their_leader`.
