# A damaged identity or cluster file stranded a browser's packs

Found by an independent model-run test of the volunteer page.

**Symptom.** After one flipped bit in `identity` or `cluster`, or without `cluster`, the page retried forever. Its only
remedy erased the intact packs.

**Cause.** The browser store copied the native store's refusal, but a volunteer cannot edit the browser's files.

**Fix.** A damaged file counts as missing. The packs continue under a new identity, and are bound to the first cluster that
knows them. A running tab rewrites its identity from memory, and so keeps its ID. A version field counts as another
release's only if the file's checksum is valid, because 16 of the bits that can flip are in that field.

A native store still refuses, because its router can be of any cluster. Its error now names the remedy.

**Cost.** A new identity has no history with the routers. An unbound store whose packs have all been removed from
its own catalog is refused too, until its volunteer erases it.

**A first fix lost packs.** It bound the store to whichever cluster the origin served. An independent model-run test
pointed the origin at a second cluster after `collect-unknown`: serials are not unique across clusters, so that cluster
had the tab discard all three of its last replicas. An unbound store now sends `IdentifyPacks` before it registers, with
up to 256 packs and their IDs. A second copy of the binding was rejected, because stores of 0.3.0 have none and both
copies can be lost.

**Tests.** `web/tests/volunteer-recovery.test.js`: "last replicas survive damage to the identity and cluster files", and
"a store without its cluster file keeps its packs from another cluster".
`holder-core`: `distinguishes_another_release_from_every_flipped_bit`.
