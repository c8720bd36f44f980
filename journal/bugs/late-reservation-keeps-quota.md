# A late reservation used quota without a title

**Found by** an independent model-run test.

**Symptom.** A stalled copy of an upload's first reservation arrived after the upload and the title's deletion.

**Cause.** The catalog forgot a lease at its release, so the copy started it again.

**Fix.** The catalog refuses a reservation for one of the owner's last 256 released leases. See [late
requests](../late-requests.md).

**Cost.** 256 lease IDs for each owner.

**Test.** `reservation_that_follows_its_release_uses_no_quota`.
