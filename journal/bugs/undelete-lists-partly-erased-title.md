# `undelete` listed a title of which only some packs remained

**Found by** an independent model-run test of [an earlier fix](undelete-lists-title-deleted-between-archives.md).

**Symptom.** The only archive was replaced, and a tab that had missed the deletion returned with 3 of the title's 10
packs. `undelete` listed the title, failed, and left it live in the state `lost`.

**Cause.** `is_erased` is false if any one pack has a copy.

**Fix.** A router classifies the latest deleted revision as `status` does a live one, with parity, and counts every copy that
a node claims. `undelete` omits a lost title from its list, and refuses it before any commit. `--force` still returns it to the
catalog, because its other chapters and revisions may be the only copy.

**Cost.** One field in wire version 3. Such a list needs a directory barrier, as one with an erased title does.

**Test.** `deleted_titles::deleted_title_is_restorable_only_while_parity_covers_its_lost_packs`.
