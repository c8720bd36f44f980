# The commit of an interrupted upload replaced a revision that was saved since

**Found by** an independent model-run test.

**Symptom.** After a later upload printed "Saved", the interrupted upload's file became the latest revision.

**Cause.** The later upload added no revision, so the late commit's parent was still the latest one.

**Fix.** A commit names the title's version, which such an upload raises. See [late requests](../late-requests.md).

**Cost.** A change of the owners' protocol.

**Test.** `repeated_upload_voids_an_earlier_deletion_and_commit`.
