# A film with one lost chapter was not checked without a leader

**Found by** a model-run review of the storefront's code.

**Symptom.** If the storefront's only film had a lost chapter, rentals of its other chapters got nothing for an outage without a leader.

**Cause.** All failed reads of a revision with a known loss were ignored, because the read might have been of the lost part.

**Fix.** A check reads only chapters that are not known to be lost, and each failure counts. If there is none, it reads nothing.

**Cost.** None.

**Test.** `checks_read_only_the_intact_chapters_of_a_film_with_a_loss`, which covers the choice of the chunk, not real processes. It fails if
such a revision is left out.
