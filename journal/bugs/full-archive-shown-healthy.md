# The dashboard said "Healthy" with a full archive

Found by an independent model-run test of the dashboard.

**Symptom.** The archive held 6 of 15 packs and uploads failed, without an alert.

**Cause.** The page tested only whether an archive is online.

**Fix.** It warns, with both counts, while fewer packs are archived than saved.

**Cost.** The warning also shows while an archive is catching up.

**Test.** `web/tests/dashboard.test.js`: "the dashboard reports only what its router can know", with an edited response.
