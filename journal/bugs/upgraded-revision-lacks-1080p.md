# A dense film from 0.3.0 lacked its 1080p rendition when it was saved again

**Found by** an independent model-run test.

**Symptom.** `video:1080p` was "left out, because it was removed from the title", which never had it.

**Cause.** For the same file, every track that the latest revision lacked counted as removed by its owner.

**Fix.** A track counts as removed only if a revision had it.

**Cost.** None.

**Test.** The same branch is in the HDR test of `web/tests/studio-inventory.test.js`. The script needs the programs of 0.3.0.
