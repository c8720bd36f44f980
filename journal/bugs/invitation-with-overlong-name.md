# `member invite` issued a link that nobody could redeem

**Found by** a model-run test, as a lead that the test below confirmed.

**Symptom.** A name of 513 bytes gave a link that `join` refused.

**Cause.** The command signs locally, and only the catalog checked the length.

**Fix.** The command checks the catalog's `MAX_TEXT_LENGTH`.

**Cost.** None.

**Test.** `invitation_is_issued_only_for_a_name_that_can_join`.
