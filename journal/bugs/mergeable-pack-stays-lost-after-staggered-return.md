# A readable title stays `lost` if its damaged replicas return one after another (open)

**Found by** an independent model-run test of recent changes.

**Symptom.** Three tabs with full disks, each with another damaged block of every pack, returned 12 s apart. The title stayed
`lost`, and downloaded intact (3 of 3).

**Cause.** The remainder of [an earlier bug](mergeable-pack-reported-lost.md). The repair from the first replica rightly
fails, and routers forget that only when a repair succeeds or the last damaged replica leaves.

**Not attempted.** Routers could forget the failure whenever a damaged replica arrives, if snapshots of the directory then
still agree.

**Test.** `tests/known-bugs/storage/mergeable-pack-stays-lost-after-staggered-return.py`, which is expected to fail.
