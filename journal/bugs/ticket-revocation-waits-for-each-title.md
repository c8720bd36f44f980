# `revoke --ticket` waited for an offline archive once for each title

**Found by** an independent model-run test of [an earlier fix](revoke-accepts-other-titles-ticket.md), which caused it.

**Symptom.** With 20 titles and the archive down, the command took 81 s.

**Cause.** Its requests ran in sequence, and each waited 4 s.

**Fix.** Eight run at a time.

**Cost.** Up to eight sessions at once.

**Test.** `ticket_revocations_wait_for_an_offline_archive_together`, which fails with one request at a time.
