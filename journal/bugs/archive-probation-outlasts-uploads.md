# Old failures lengthened every later probation

**Found by** an independent model-run test of the core.

**Symptom.** After eight pauses of 5 s from which a bucket had recovered, one of 9 s kept its archive on probation for 258 s,
and an upload failed.

**Cause.** A probation doubles with each failure, and only a new registration reset the count. An archive's session lasts for
weeks.

**Fix.** Each eight consecutive passes outside probation undo one failure. Archives get no rule of their own.

**Cost.** A tab that fails less than once in eight passes no longer gets ever longer probations. It could already reset them
by registering again.

**Test.** `earlier_failures_do_not_lengthen_the_probation_of_a_tab_that_has_passed_since`, simulated.
