# A short clock step widens a later `--revoke-since`

**Found by** an independent model-run test of [an earlier fix](clock-step-widens-revoke-since.md). **A limit.**

**Symptom.** After one command under a clock that was 2 days ahead, `--revoke-since 3d` revoked a link of 4 days ago.

**Cause.** A link that is logged with a time before the log's head counts as of the head's time, unless that is over one
period ahead.

**Why it stays.** The same entries result if the first clock was right and the second 2 days behind, and the link may then be
the thief's. The command errs toward revoking, which `member add` undoes.

**Other evidence,** examined on paper:

| Source | Result |
| --- | --- |
| The catalog's monotonic clock | It stands still while the routers are down, where both histories can hide their jump, and would need a log entry every 5 s |
| The time of whoever registers the link | That may be the thief |
| The operator's time in the earlier command | It was ahead too in the test, and most commands are not the operator's |

**Test.** `clock_step_that_is_shorter_than_the_period_does_not_widen_a_revocation` is an expected failure.
