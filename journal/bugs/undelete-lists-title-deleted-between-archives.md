# `undelete` listed titles that no node had

**Found by** an independent model-run review of recent fixes, and a test of the core (as `undelete-lists-erased-title`).

**Symptom.** A title that was deleted between the retirement of one archive and the enrollment of the next was listed, and
`undelete` made it live and `lost` (2 of 2). The same follows from the loss of the archive that had a deleted title.

**Cause.** The list came from the catalog, which does not know who has the packs.

**Fix.** A router omits a title of which no node has any pack, if every enrolled archive is online and a
[directory barrier](saved-title-reported-lost.md) has passed. Nothing is purged, so the title is listed again when a
retired archive returns with it. Keeping such titles on tabs was rejected: after the last archive's retirement, no deletion
would free space for 30 days.

**Cost.** One round trip between routers for a list that omits a title. After a restart of the routers, such a list
waits until the tabs have registered.

**Limit.** A title of which only some packs remain was listed until [a later fix](undelete-lists-partly-erased-title.md).

**Test** (simulated). `archives::deleted_title_is_listed_only_while_a_node_may_have_it`.
