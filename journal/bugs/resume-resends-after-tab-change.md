# An upload started over after the median quota had moved

**Found by** an independent model-run test of the command line.

**Symptom.** The second run reused no pack, and failed on the quota that the first run's packs took.

**Cause.** The pack layout followed the router's current target length.

**Fix.** `PrepareUpload` returns the lengths of up to 256 of the title's unsaved packs, and the uploader chooses the
power of two whose layout matches them best. This needs no stored state, so it also works on another device.

**Cost.** One field in `UploadContext`. A title keeps its unfinished upload's pack length until that lease expires.

**Test.** `resumed_upload_keeps_its_packs_although_smaller_tabs_have_joined`.
