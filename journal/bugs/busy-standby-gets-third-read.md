# A busy standby gets a third optional read

Before [the cost model](../fetch-cost-model.md), a late seek to a hot pack sent a busy standby exactly two optional reads. It now sends three. None
is mandatory, so the router refuses each.

The change that introduced it also loosened `late_hot_seek_sends_a_busy_standby_two_optional_reads`, which was wrong. The test has its former
assertion again, as an expected failure. Its mock now refuses only the requested slices, and lets the push with the same request ID pass.

Allowing one outstanding read after a refusal did not remove the third read, and made
`different_parts_of_an_announced_title_play_without_stalls` fail.

**Cause.** `can_hedge` allows a further read while `planned_count <= min_queue_length`, so three leave within 5 ms, a round trip before the first refusal. With `<` the test gets two, and the simulator's
other tests of viewing and of scenarios pass. That change is not applied yet, and its effect on a premiere is not measured alone.
