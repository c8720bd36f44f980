# Without a leader, an outage was repaid only from its title's check

**Found by** an independent model-run audit of the journal and the manual.

**Symptom.** With 60 rented titles, a pause of all tabs for 40 s extended rentals by as little as 32 s.

**Cause.** The round of checks takes an eighth of a second for each rented title.

**Fix.** In part. Once a title's own reads have failed for 10 s, its outage counts from the first failure of any title, or from its own last success if that is later. It can only give time, never a refund. An outage that ends within those 10 s stays unpaid, because one failed read [may be a separate short fault](two-short-read-failures-refund-rental.md).

**Cost.** One time for each revision in memory.

**Test.** `outage_that_a_round_finds_late_is_repaid_from_its_first_failure_or_the_last_success`, and as an expected failure `known_bug_outage_that_ends_soon_after_a_round_finds_it_is_not_repaid`.
