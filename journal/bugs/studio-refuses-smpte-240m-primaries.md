# Studio refused SMPTE 240M primaries

**Found by** a model-run review, as a lead that a test then confirmed.

**Symptom.** H.264 with those primaries was refused for its colors.

**Cause.** WebCodecs has no name for them, although ITU-T H.273 gives them the values of SMPTE 170M.

**Fix.** Studio uses that name. The SMPTE 240M matrix, which does differ, is still refused.

**Cost.** None.

**Test.** In `studio-ingest.test.js`, "SMPTE 240M primaries.mp4 plays in its own color".
