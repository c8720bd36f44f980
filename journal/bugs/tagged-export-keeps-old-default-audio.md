# An export that tagged its main mix kept the old one as the default

**Found by** an independent model-run test of the fixes to revisions.

**Symptom.** A title had an untagged mix and an English commentary. The next export's mix, tagged as English, replaced the
commentary, and the old mix stayed the default.

**Cause.** The fix of `revision-drops-audio-language` treated a missing tag as a language that the export lacked.

**Fix.** A stream that gained or lost its tag is matched by position. An untagged default track that no stream matches is
replaced by the default stream, unless that has another track's language and title.

**Cost.** An export with only an untitled dub has the same tags as a newly tagged mix, which
[a later fix](dub-only-export-replaces-untagged-mix.md) resolves.

**Test.** The rows with `- en` in `audio_names::tests::stream_replaces_the_track_of_its_language`.
