# After `catalog discard`, routers refused a title that no catalog took down

**Found by** an independent model-run test.

**Symptom.** They answered "revoked" until they restarted.

**Cause.** Heartbeats relay denials by number, which assumes one log. The conflicting router's numbers stayed in the
others' memory.

**Fix.** A router forgets the relayed denials when a conflict begins, and neither sends nor accepts any until it ends.
It ignores those of a removed router.

**Cost.** None.

**Test.** `denials_of_a_conflicting_log_end_with_the_conflict`.
