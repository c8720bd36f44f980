# Chunks keep a second replica set after their pack returns

**Found by** an independent model-run test of storage.

**How it showed:** The holders of a revision were offline for over 5 minutes while a revision that shares 16 chunks with
it was uploaded. After they returned, 32 chunks of 1 MiB took 48 MiB of counted packs (2 of 2). Nothing is lost or
unreadable.

**Cause:** The upload abandons the absent pack, and stores the shared chunks in new packs together with its new ones.

**Status:** Open. The first two options were compared on paper, and the third was built.

| Option | Result |
| --- | --- |
| Wait or fail instead of storing them again | An owner could not revise a title with a lost pack, and the manual promises the opposite |
| Move the earlier revision to the new packs | Its packs also hold chunks that the uploader does not have, so none could be removed |
| Move the later revision back once the pack returns | Needs the duplicates in packs and stripes of their own, a trigger in the router, and a command that removes saved packs from a live title |

**Attempt** (d565d5f, reverted): The uploader gave the duplicates packs and stripes of their own. A command `MergeDuplicates`
moved each chunk to its first location and removed the emptied stripes. The test stood in for the routers' trigger, and sent it
after three tabs had signed a receipt for every returned pack. Without further faults, one replica set remained and both
revisions were readable, in 40 of 40 seeds.

Each simulated run had four returned tabs and four others, of which some left silently just after the receipts.

| Chance that a returned tab leaves, and that another does | Runs of 40 that lose the later revision, with both sets | With the merge |
| --- | --- | --- |
| 0, 0 | 0 | 0 |
| 0.5, 0.5 | 10 | 13 |
| 0.75, 0 | 0 | 23 |

In the last row, every tab that had confirmed the later revision stayed online. The merge trades them for tabs that have
already been absent together. Removed packs also bypass the deletion gate, which could not prevent this either, because a
witness can leave just after it passes. The bug costs only space and quota, so the merge was not kept.

**Not built:** Keeping the duplicates uncounted until space is short, as surplus replicas are. It needs witnesses from another
pack, and a second command that moves the chunks back when the first pack is lost again.

**Test:** `tests/known-bugs/storage/shared-chunks-stored-twice.py`, which is expected to fail.
