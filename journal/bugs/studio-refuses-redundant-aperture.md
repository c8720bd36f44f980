# Studio refused a clean aperture that crops nothing

**Found by** a model-run review, as a lead that a test then confirmed.

**Symptom.** An MP4 whose `clap` box has a width of 0 was refused for a crop.

**Cause.** Every aperture other than the sample entry's size counted as a crop, including one that the bitstream already
applies.

**Fix.** An aperture without pixels is ignored, also by `upload`. Studio accepts one that has the size of the decoded
frames, and uses that size.

**Cost.** None.

**Test.** In `studio-ingest.test.js`, "an MP4 whose clean aperture hides a part of the picture is refused".
