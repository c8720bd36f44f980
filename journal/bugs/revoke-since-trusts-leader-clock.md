# `member remove --revoke-since` revoked nothing if the leader's clock was ahead

**Found by** an independent model-run test.

**Symptom.** With a clock 2 h ahead, `--revoke-since 1h` succeeded, and a link of a second earlier played.

**Cause.** It compared the times of two entries, each from whichever router led.

**Fix.** Entries take [the majority's time](../log-time.md). The period ends at the earlier of that and the operator's
time, and a link is dated no earlier than the command before it.

**Cost.** After all routers' clocks were ahead, the command [can revoke more](clock-step-widens-revoke-since.md) than was
meant. `member add` undoes that.

**Test.** `no_single_wrong_clock_keeps_a_recent_credential_from_being_revoked` and
`log_has_the_leader_s_time_unless_most_routers_agree_on_another`.
