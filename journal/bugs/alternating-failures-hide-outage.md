# Alternating errors and failed reads were never an outage

**Found by** a model-run review of the storefront's code.

**Symptom.** Without a leader, if some checks got no answer and the others opened the title but read no chunk, no rental was compensated.

**Cause.** Each kind of failure had a timer of 10 s, which the other kind reset.

**Fix.** An unanswered check continues a period with a failed read, and such a period starts with the unanswered checks directly before it.

**Cost.** After one failed read, an unanswered check 10 s later starts an outage unless
[any read has succeeded](two-short-faults-refund-played-rental.md) meanwhile.

**Test.** `alternating_unanswered_questions_and_failed_reads_are_an_outage`, with simulated answers. It fails without the fix.
