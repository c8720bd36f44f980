# Correcting the clock refunds a rental that has ended

**Found by** an independent model-run test of a fix.

**Symptom.** A rental began and ended while the clock was 2 minutes ahead, and its title was deleted. The correction refunded it.

**Cause.** `rewind_checks` moves the checks to the start of the lead, but rentals that began in it keep their later times.

**Fix.** None yet. Untried: subtract the step from those rentals too.

**Test.** `tests/known-bugs/upgrade/clock-lead-refunds-ended-rental.py`, which is expected to fail.
