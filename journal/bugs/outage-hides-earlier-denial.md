# A denial just before an outage was not compensated

**Found by** a model-run review of the storefront.

**Symptom.** In virtual time, a title was last checked at 10 s, the storefront was down from 30 to 50 s, and the title was
then denied until 60 s. Its rental got no time for the 20 s before the outage.

**Cause.** A denial counts from the last successful check, but an outage's start took the place of that time, and its end
counted as a check of every title.

**Fix.** A denial or a lost scope that is found during an outage counts from the last check. The end of an outage keeps each
revision's unchecked seconds for its next check.

**Cost.** None. The `heartbeat` files have no times of checks, so a denial that is first found after a restore still counts
from the last heartbeat, which is later by at most one round of checks.

**Test.** `denial_that_is_found_after_a_restart_counts_from_the_last_successful_check`.
