# A wiped router helped two leaders commit

**Found by** an independent model-run test of leads from reading the code.

**How it showed:** With five voters, a router voted for a candidate that was then suspended, lost its disk, and followed
the former leader. The candidate resumed and won with the forgotten vote, and a confirmed revocation was lost (3 of 3).

**Cause:** A confirmed leader's vote was taken as the bound of all forgotten votes, but its quorum need not contain the
candidate.

**Fix:** A router whose log is not proven follows a leader only after that leader has committed a new entry without it.
The candidate lacks that entry, so none of that quorum elects it, and the other voters are no quorum.

**Cost:** One commit per start without a stamp.

**Test:** `recovery::tests::unproven_router_follows_a_leader_only_after_a_commit_without_it`.

**Also:** Waiting for every voter's probe would stop a replacement while another voter is dead. A new term for the
leader is not enough, because the candidate's may be any higher one.
