# The only H.264 track of an HEVC film could be removed

**Found by** a model-run review of the code.

**Symptom.** `--remove-track` left a film that many devices cannot play, with status 0, and later exports kept that rendition out.

**Cause.** Only an upload enforced that such a film has one.

**Fix.** The removal of its last rendition is refused.

**Cost.** None.

**Test.** `hevc_export_gets_its_h264_rendition_although_that_size_was_removed`.
