# A screener's holder could report after its revocation, and for the owner's other titles

**Found by** a model-run audit of the journal.

**Symptom.** Both reports got 200.

**Cause.** The storefront checked only the owner's signature. A ticket names no title, and only routers know its revocation.

**Fix.** It opens the ticket at the routers if their answer is over 5 s old. If that takes over 4 s, the previous answer applies, so that an outage or a festival's many screeners lose no reports.

**Cost.** Up to one more router session a second for each instance.

**Test.** `screeners_report_and_are_listed_until_their_revocation_and_a_removed_owner_reads_nothing`.
