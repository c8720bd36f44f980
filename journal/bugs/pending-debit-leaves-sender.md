# An order that is pending at a change of address does not reach the sender

**Found by** an independent model-run test.

**Symptom.** Only the phone that paid has the film, and no receipt names it.

**Cause.** Orders go with their buyer, and only rentals have shares.

**Fix.** None yet. The settlement would have to add the share.

**Cost.** None.

**Test.** As an expected failure, `known_bug_order_that_is_pending_at_a_separation_leaves_the_sender`.
