# `catalog delete` succeeded without barring `undelete`

**Found by** an independent model-run test.

**Symptom.** The owner's deletion was committed between the operator's lookup and its command.

**Cause.** The leader took every deletion that found no title for a repeat.

**Fix.** It does so only if the catalog has that requester's deletion. The command otherwise fails, as it does a moment
later.

**Cost.** None.

**Test.** `deletion_of_an_earlier_version_keeps_the_title`.
