# `undelete` lists a title that was lost to damage

**Found by** an independent model-run test of recent changes.

**Symptom.** Every copy of a deleted title had the same flipped bit. `undelete` listed it, returned it to the catalog without
`--force`, and then failed (3 of 3).

**Cause.** The list counted damaged replicas as copies.

**Fix.** A pack whose copies are all corrupt has none for this purpose once their joint repair has failed. That is safe only since a failure
[names its replicas](mergeable-pack-stays-lost-after-staggered-return.md). A paused tab's replica that no repair has read still counts.

**Test** (simulated). `deleted_title_is_listed_as_lost_only_if_its_damaged_copies_cannot_be_merged`, with damage before and after the deletion.
