# A short clock step widens a later `--revoke-since`

**Found by** an independent model-run test of [an earlier fix](clock-step-widens-revoke-since.md). **Still open.**

**Symptom.** After one command under a clock that was 2 days ahead, `--revoke-since 3d` revoked a link of 4 days ago.

**Cause.** A link that is logged with a time before the log's head counts as of the head's time, unless that is over one
period ahead.

**Why it stays.** The same entries result if the first clock was right and the second 2 days behind, and the link may then be
the thief's. The command errs toward revoking, which `member add` undoes.

**Test.** `clock_step_that_is_shorter_than_the_period_does_not_widen_a_revocation` is an expected failure.
