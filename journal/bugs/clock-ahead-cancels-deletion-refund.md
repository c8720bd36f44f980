# A deletion while the clock was ahead refunded nothing

**Found by** an independent model-run test.

**Symptom.** A rental with 59 of 60 minutes left was not even listed.

**Cause.** A check under that clock had seen it play to its end, which [a later fix](clock-behind-refunds-ended-rental.md) made final.

**Fix.** When the clock steps back to where it was, those checks move back too.

**Cost.** Only the process that has seen both steps does that.

**Test.** `deletion_while_the_clock_is_ahead_is_refunded_after_its_correction`, `only_a_reversed_step_forward_ends_a_lead`.
