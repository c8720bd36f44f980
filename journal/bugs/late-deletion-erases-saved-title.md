# A `delete` that had failed erased a title that `upload` had saved since

**Found by** an independent model-run test.

**Symptom.** TCP retransmitted the request about 52 s after an outage began. The link no longer named a title, and the
tabs erased every replica.

**Cause.** A deletion is conditional on `Title::updated`, which an upload of a saved revision did not change.

**Fix.** Such an upload commits `AffirmTitle`, and the error of `delete` says that it may still take effect. See [late
requests](../late-requests.md).

**Cost.** One command for an upload that adds no revision.

**Limit.** `grant` and `publish` [did not](late-deletion-ends-granted-link.md) void the deletion.

**Test.** `repeated_upload_voids_an_earlier_deletion_and_commit`.
