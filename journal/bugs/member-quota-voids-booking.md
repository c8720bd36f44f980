# A member's quota voided its booking of space

**Found by** an independent model-run test of a fix.

**Symptom.** Two one-byte revisions by members near their quotas both hung for 200 s and failed.

**Cause.** A booking was capped at the member's free quota.

**Fix.** None. The booking was undone, so [concurrent-revisions-exhaust-tabs](concurrent-revisions-exhaust-tabs.md) is open again.

**Test.** `tests/known-bugs/space/member-quota-voids-booking.py`.
