# Uploads failed during the survey of cold packs

**Found by** an independent model-run test, on real processes.

**How it showed:** With 538 cold packs and 100 ms for each request, an upload failed after 180 s, and 537 packs were still cold.

**Cause:** Two challenges of cold packs put the archive on probation, in which it got no copies. The survey had one read in progress.

**Fix:** A fault that an archive has reported counts toward no probation, because its survey has begun. The survey has up to eight probes in progress. The upload takes 1 s.

**Cost:** An unreadable pack without another copy counts until the survey, a copy or a viewer reads it. That takes up to 20 ms for each pack of the archive.

**Test:** `archive_with_unreadable_packs_takes_an_upload_during_its_survey` (simulated), and `latency_does_not_slow_the_survey`.
