# A damaged identity or cluster file stranded a browser's packs

Found by an independent model-run test of the volunteer page.

**Symptom.** After one flipped bit in `identity` or `cluster`, or without `cluster`, the page retried forever. Its only
remedy erased the intact packs.

**Cause.** The browser store copied the native store's refusal, but a volunteer cannot edit the browser's files.

**Fix.** A damaged file counts as missing. The packs continue under a new identity, and are bound to the cluster of the
page's origin. A running tab rewrites its identity from memory, and so keeps its ID. A version field counts as another
release's only if the file's checksum is valid, because 16 of the bits that can flip are in that field.

A native store still refuses, because its router can be of any cluster. Its error now names the remedy.

**Cost.** A new identity has no history with the routers. If the binding is lost while the origin also serves another
cluster, the packs are offered to that cluster, which treats them as any unknown tab's claims and may delete them.

**Tests.** `web/tests/volunteer-recovery.test.js`: "last replicas survive damage to the identity and cluster files".
`holder-core`: `distinguishes_another_release_from_every_flipped_bit`.
