# A stream that Studio left out could not be added

**Found by** an independent model-run test.

**Symptom.** `upload FILE --revision-of` exited with 0, and said that the AC-3 stream "was removed from the title".

**Cause.** For the same file, every track that the latest revision lacked counted as removed by its owner.

**Fix.** A track counts as removed only if a revision had it, or its upload removed it.

**Cost.** None.

**Test.** `web/tests/studio-inventory.test.js`, with `passthrough.mp4` and `muxed.mkv`.
