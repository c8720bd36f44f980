# Packs in a cold storage class stopped all uploads

**Found by** an independent model-run test, on real processes.

**How it showed:** Listings had every object, and reads returned 403. None of 120 packs was rewritten in 210 s, and an upload failed.

**Cause:** The packs were found singly, and each failed challenge prolonged the archive's probation.

**Fix:** The survey of [unread-damage-stays-counted](unread-damage-stays-counted.md) finds up to 50 a second, after which challenges pass again.

**Cost:** That of the survey.

**Test:** That of the survey. On real processes, all 120 packs were rewritten within 30 s.
