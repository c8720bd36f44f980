# A revision replaced an audio track with another language

**Found by** an independent model-run test of the clients.

**Symptom.** After an export with only the French stream of an English and French title, the title had two French tracks
and no English. An export without a middle stream did the same.

**Cause.** Streams were named by position, and tracks were matched by name.

**Fix.** `audio_names.rs` gives each stream of a new file the name of the saved track with its language. The origin
records those names, so that a repair and later uploads of that file use them. A default stream in a language that the
title lacks still replaces `audio`, with a note, because it may be a corrected tag.

**Cost.** A further stream whose language tag was corrected becomes a new track, and the old one must be removed.

**Test.** In `crates/apps/cli/tests/revisions.rs`,
`export_without_a_middle_audio_stream_keeps_every_language_under_its_name`; and
`audio_names::tests::stream_replaces_the_track_of_its_language`.
