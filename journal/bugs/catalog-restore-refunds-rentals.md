# A catalog that lacked a title refunded its rentals

**Found by** an independent model-run test.

**Symptom.** Within 10 s of `catalog restore --backup-only`, the rentals of a later film were refunded.

**Cause.** Routers gave one answer for a deleted title and an unknown one.

**Fix.** They answer `Deleted` only with a tombstone. Any other missing title is an outage.

**Cost.** A new variant in the protocol.

**Test.** `ticket_status_tells_a_deleted_title_from_one_that_the_catalog_lacks`.
