# A failed takedown ran when a link healed, and undid a lift

**Found by** an independent model-run test.

**Symptom.** The follower's kernel kept retransmitting the forwarded proposal.

**Cause.** Only a withdrawal superseded [late commands](late-command-undoes-withdrawal.md), and only those that restore
access.

**Fix.** The catalog records the last change of each title's takedown, each member, each router and each archive. It
rejects a command for one of them that was issued before that change, and a client that still waits repeats it. One
index for all of them would make unrelated commands collide.

**Cost.** One status request for each such command, one row for each setting, and catalog schema version 6.

**Test.** `removal_that_arrives_after_a_later_enrollment_is_rejected` and
`takedown_that_was_issued_before_a_lift_is_rejected_from_version_6_until_a_restore`.
