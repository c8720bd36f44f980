# A rolled-back leader overwrote a router that had one further command

**Found by** an independent model-run test.

**Symptom.** After a wrong confirmation, a learner with one more revocation moved its files aside without a conflict,
and the link played.

**Cause.** The leader counted each unapplied entry as a position of the current term ID. Its blank entry precedes its
`BeginTerm`, and so took the place of the lost command.

**Fix.** Only entries for which `Command::can_be_head` holds count. `apply_entry` uses the same function.

**Cost.** None.

**Test.** `new_leader_s_blank_entry_does_not_pass_for_a_lost_command`.
