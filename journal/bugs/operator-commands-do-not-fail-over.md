# An operator's command failed beside two healthy routers

**Found by** an independent model-run test, as a lead.

**Symptom.** `member list` failed in 2 of 3 runs while one follower could not connect to the leader.

**Cause.** The client took the first router that heard a leader.

**Fix.** It takes a follower only after a read barrier through it.

A history check then had a command fail after 10 s, and a script repeated that in 4 of 4 rounds: the leader was cut off just
after the client had chosen it. A command that fails is now [sent unchanged](failover-repeats-command.md) to another router, if that one reaches a leader and the first no
longer does. During an election the client prefers the router that reaches the most others.

**Cost.** One more round trip if a follower answers first. Not measured.

**Tests.** `operator_avoids_the_followers_that_do_not_reach_their_leader`, `operator_avoids_an_isolated_router_while_there_is_no_leader`
and `command_fails_over_if_its_router_is_cut_off_after_the_choice`.
