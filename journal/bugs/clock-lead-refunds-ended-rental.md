# Correcting the clock refunds a rental that has ended

**Found by** an independent model-run test of a fix.

**Symptom.** A rental began and ended while the clock was 2 minutes ahead, and its title was deleted. The correction refunded it.

**Cause.** `rewind_checks` moves the checks to the start of the lead, but rentals that began in it keep their later times.

**Fix.** The correction subtracts the step from the checks, and from the rentals that have begun and ended within the lead. Shifting running ones too was rejected: an extension or a rental of the correction's own second would lose time.

**Cost.** None.

**Test.** `correction_of_the_clock_refunds_a_rental_of_its_lead_only_if_that_was_running`, and its script.
