# A late `member remove --trust-key` undid a later removal

**Found by** an independent model-run test of request histories under faults.

**How it showed:** The command timed out, `member remove --revoke-since` succeeded, and the delayed request then made
the revoked link play again (3 of 3 with a delaying proxy).

**Cause:** `RemoveMember` lifts its owner's restriction, but counted only as a withdrawal, so nothing superseded it.

**Fix:** It is both a restoration and a withdrawal.

**Cost:** One status request for that command.

**Test:** `history::removal_that_trusts_the_key_is_both_superseded_and_superseding`.
