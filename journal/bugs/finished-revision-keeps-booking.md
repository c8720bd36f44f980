# A finished revision kept its booking of space

**Found by** an independent model-run test of a fix.

**Symptom.** For an hour after a killed upload, each finished revision of that title left the whole film booked for 55 s, and an upload of under half the headroom was refused.

**Cause.** The killed upload's lease kept later bookings of that title from being removed.

**Fix.** The booking was undone, so [concurrent-revisions-exhaust-tabs](concurrent-revisions-exhaust-tabs.md) is open again.

**Test.** `tests/known-bugs/space/finished-revision-keeps-booking.py`.
