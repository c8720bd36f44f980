# After a restore, a premiere showed the unfinished cut

**Found by** an independent model-run test.

**Symptom.** Tickets played the placeholder, and `publish --latest` was refused.

**Cause.** A change of a showing's revision left no marker.

**Fix.** It does, and a showing whose revision differs from its marker stays unconfirmed until the owner publishes again.

**Cost.** That showing starts late if its owner is not at hand.

**Test.** `showing_whose_final_cut_is_lost_starts_only_when_that_is_published_again`.
