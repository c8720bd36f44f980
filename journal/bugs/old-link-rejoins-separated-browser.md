# An old link joined a separated browser again

**Found by** an independent model-run test.

**Symptom.** After any restore, returning to an address and opening its receipt did so.

**Cause.** A link repeated its join whenever the database had been restored.

**Fix.** It does so only if its sender has given no address since.

**Cost.** Giving the same address again after a restore also prevents that repetition.

**Test.** `link_joins_its_buyer_again_as_before_the_restore_until_another_address`.
