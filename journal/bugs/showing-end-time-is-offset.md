# `--showing "DATE 20:00-22:00"` scheduled the next day

**Found by** an independent model-run test.

**Symptom.** The command succeeded, and tickets went on sale.

**Cause.** The end was read as an offset.

**Fix.** A negative offset must be that of the time zone.

**Cost.** A time with the offset of another zone west of UTC needs `--time-zone`.

**Test.** `reads_local_times_and_refuses_those_that_a_change_of_the_clocks_makes_ambiguous`.
