# A premiere took an outdated time zone although Studio said that it would not

**Found by** an independent model-run test of [a fix](drafted-zone-changes-others-premiere.md).

**Symptom.** With the notice "stays announced in Asia/Tokyo", a change of the premiere's time published the drafted zone.

**Cause.** A changed time always took the form's zone.

**Fix.** An outdated zone applies only after "Use my value".

**Cost.** None.

**Test.** `web/tests/studio-drafts.test.js`.
