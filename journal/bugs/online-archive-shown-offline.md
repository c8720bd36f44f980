# A working archive was shown as offline

Found by an independent model-run test of the dashboard.

**Symptom.** With two of three routers down, the page called an archive offline that delivered a download.

**Cause.** `is_online` means a recent progress report, and none arrives without a leader.

**Fix.** The page makes that claim only while a leader exists.

**Cost.** Without a leader, an offline archive is not named.

**Test.** `web/tests/dashboard.test.js`: "the dashboard reports only what its router can know", with an edited response.
