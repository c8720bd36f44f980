# A WebVTT stream that ffmpeg cannot read was overwritten by the next one

**Found by** an independent model-run test.

**Symptom.** After `upload FILE --subtitle` on a film from Studio, both English tracks had the captions.

**Cause.** Studio counted mkvmerge's WebVTT in the names, and the command line did not.

**Fix.** [One inventory](../stream-inventory.md), for which the command line reads the Matroska track entries too.

**Cost.** The readable stream of such a file is now `subtitle:eng:2` in a new title.

**Test.** `web/tests/studio-inventory.test.js`, and `version_6_numbers_the_streams_that_ffmpeg_leaves_out`.
