# `undelete` lists a title that was lost to damage (open)

**Found by** an independent model-run test of recent changes.

**Symptom.** Every copy of a deleted title had the same flipped bit. `undelete` listed it, returned it to the catalog without
`--force`, and then failed (3 of 3).

**Cause.** The list counts damaged replicas as copies.

**Not attempted.** Ignoring packs whose repair has failed would hide a restorable title until [another
bug](mergeable-pack-stays-lost-after-staggered-return.md) is fixed.

**Test.** `tests/known-bugs/storage/undelete-lists-title-lost-to-damage.py`, which is expected to fail.
