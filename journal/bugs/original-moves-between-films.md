# An original moved to the second film that added it

Found by an independent model-run test of Studio.

**Symptom.** The first film no longer listed its master.

**Cause.** The track label named one film, and was overwritten.

**Fix.** The label lists films. Each attempt of the edit reads it again, so a concurrent addition is kept. The deletion
dialog says how many films list the file.

**Cost.** Studio 0.2.0 shows a shared original under "Other files".

**Test.** `web/tests/studio-revisions.test.js`: "several films list one original".
