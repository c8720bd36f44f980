# Studio refused a complete WebM file from a browser's recorder

**Found by** an independent model-run test of the media fixes.

**Symptom.** A VP8 file that Chromium's `MediaRecorder` wrote with a timeslice was refused with "failed to fill whole
buffer".

**Cause.** Without a `SeekHead`, the `matroska` crate walks the segment by its declared lengths, which are unknown in
such a file.

**Fix.** Studio reads chapters and subtitle tracks with the project's own reader, as `upload` does. The dependency is
gone.

**Cost.** None.

**Test.** In `studio-ingest.test.js`, "a browser's recording, whose elements declare no length, is saved whole".
