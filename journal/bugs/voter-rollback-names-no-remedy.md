# Rolled-back voters named no remedy beside a learner

**Found by** an independent model-run test of request histories, as a lead. It was not repeated on real processes.

**How it showed:** After a rollback of all voters beside running learners, `/ready` named no remedy.

**Cause:** The learner's log was the bound that each voter had to reach, and no voter could supply it.

**Fix:** A voter that sees this stays closed, and names the learner, the restore from its data directory, and
`routers confirm`. The latter fits a learner that received an entry which no voter had stored before a power failure.

**Cost:** None.

**Test:** `recovery::tests::voters_that_are_behind_a_learner_name_it_and_the_remedies`.
