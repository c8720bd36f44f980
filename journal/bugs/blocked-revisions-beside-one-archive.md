# `blocked-revisions-beside-one-archive`

- **Found** by an independent model-run test of the fix for `concurrent-revisions-exhaust-tabs`. Beside one archive, three one-byte revisions on six full tabs were all stuck in 3 of 4 runs, and two in 1 of 3. They failed after 180 s. Nothing was lost.
- **Cause, inferred and not traced:** last replicas cannot be evicted beside one archive, the few spare ones are of no use to the leading upload, and `BlockedUploads` never lets another go first.
- **Open, with no attempt.** The precedence could change after some seconds without progress, or the later upload could be refused at once.
- **Test:** `tests/known-bugs/recovery/blocked-revisions-beside-one-archive.py`, which fails in most runs.
