# A rehearsal with its own public URL acted

**Found by** a model's reading of the design.

**Symptom.** It sold, and sent revocations and mail.

**Cause.** Each copy probed only its configured URL.

**Fix.** A database stores its URL, and adopts another only if no other copy answers at that one.

**Cost.** Open for a backup of 0.4.0, which has no URL, and for a former machine whose successor has a new URL. That one cannot tell its successor from a rehearsal.

**Test.** `only_the_database_at_the_public_url_acts`.
