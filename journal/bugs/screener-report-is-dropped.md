# An unpublished film's first screener report was dropped beside another

**Found by** an independent model-run test.

**Symptom.** The second of two reports within a second got 503, which a closing page cannot repeat.

**Cause.** One such film a second may open a router session, and nothing waited.

**Fix.** Reports wait up to 6 s for their turn, one for each address.

**Cost.** Seven addresses together can still fill that queue.

**Test.** `screeners_report_and_are_listed_until_their_revocation_and_a_removed_owner_reads_nothing`.
