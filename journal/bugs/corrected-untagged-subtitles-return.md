# An untagged subtitle stream returned beside its correction

**Found by** a model-written test for another fix.

**Symptom.** `edit --subtitle und=FILE` replaced an untagged stream. The next export with that stream added it as a second track.

**Cause.** The file gave the track the language `und`, the stream had none, and streams are matched within their language.

**Fix.** The match takes a missing language for `und`.

**Cost.** An untagged stream can replace a track that `--subtitle und=FILE` added, as with any other language.

**Test.** `repair_copies_corrected_subtitles_again_although_the_export_has_their_stream`.
