# A film that the storefront refused was shown as on sale

Found by an independent model-run test of Studio.

**Symptom.** After a deletion and a new upload, Studio said "Published" while the storefront answered 410.

**Cause.** `GetSummary` omitted the denial.

**Fix.** The summary has the denial that a viewer gets. Studio shows "Not on sale" with the reason, and preselects the
latest revision for publication.

**Cost.** A summary may wait for one check with the routers. Like the film's page, it uses a check for 5 s.

**Test.** `web/tests/studio-revisions.test.js`: "a film that was deleted and uploaded again is on sale only once it is
published".
