# An HDR revision of a film from Studio had no H.264 rendition

**Found by** an independent model-run test.

**Symptom.** The revision had only HEVC. The rendition was encoded, and then left out as removed.

**Cause.** For the same file, every track that the latest revision lacked counted as removed by its owner.

**Fix.** A track counts as removed only if a revision had it. A main track that many devices cannot play also gets its H.264 rendition if that size was removed beside an H.264 one.

**Cost.** None.

**Test.** `web/tests/studio-inventory.test.js`, and `hevc_export_gets_its_h264_rendition_although_that_size_was_removed`.
