# An export with only a dub replaces an untagged main mix

**Found by** an independent model-run review of [an earlier fix](tagged-export-keeps-old-default-audio.md). 0.2.0 does the same.

**Symptom.** A title has an untagged mix and a French dub. After `upload --revision-of` with only the untitled dub, the latest
revision has French twice and lacks the mix, without a note. Earlier revisions keep it.

**Cause.** The export has the same tags as one whose mix is newly tagged as French.

**Attempt.** Matching by language alone (2ed8056) was right for this export and wrong for that one.

**Fix.** A stream that would replace a track with another tag, while an unmatched track has its own tag, is compared with the chunks
of both. It takes the name of the one that it equals. If it equals neither, the upload is refused, and the error names two exports
that are unambiguous. This also covers a removed dub, a dub from `--audio`, and a sole untagged stream for a tagged mix and an untagged
commentary. A tag that replaces a missing one now gets a note.

**Cost.** An export that changes both the tag and the sound of the mix, and omits the other track of that tag, is refused too. A sole
stream in a language that the title never had still replaces the default track, with a note.

**Test.** `export_with_only_a_dub_keeps_an_untagged_default_track`, the seeds from 500 of
`stream_keeps_its_name_through_random_exports_and_removals`, which export any subset of the known streams, and
`export_with_only_a_dub_is_identified_by_its_sound_or_refused` with processes.
