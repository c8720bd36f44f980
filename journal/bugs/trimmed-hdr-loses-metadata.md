# A trimmed HDR10 film lost its mastering display and light levels

**Found by** an independent model-run test.

**Symptom.** The re-encoded track had neither.

**Cause.** Only the first packet was read, which an edit list hid.

**Fix.** The metadata is read up to the first visible frame of the main HDR format.

**Cost.** Packaging version 6.

**Test.** `trimmed_hdr_keeps_its_metadata`.
