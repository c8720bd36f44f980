# Studio saved Dolby Vision without a compatible base layer

**Found by** an independent model-run test.

**Symptom.** An MKV file of profile 10.0 was saved as ordinary video, although its frames are not YCbCr.

**Cause.** Studio tested only whether the codec ID starts with `dv`, which no Matroska ID does, nor AV1 in MP4.

**Fix.** It reads the compatibility ID from the configuration record, in the sample entry or the block addition mapping.

**Cost.** None. Repairs of earlier versions accept the file.

**Test.** "both refuse Dolby Vision without a compatible base layer" in `web/tests/studio-inventory.test.js`.
