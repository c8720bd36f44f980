# A reordered export replaced the wrong subtitles

**Found by** an independent model-run test of the clients.

**Symptom.** Commentary subtitles were removed from a title. An export that flagged them as the default replaced the
dialogue with them (2 of 2). Swapping or omitting a stream did the same.

**Cause.** Subtitle streams were named by position, and matched by name.

**Fix.** `subtitle_names.rs` matches them with the saved and removed tracks of their language, by title, content and
order. The origin records the names, so that a repair reproduces them.

**Cost.** One more field in the origin of metadata version 2, which is unreleased. Untitled streams whose cues have
changed are still matched by order.

**Test.** `reordered_subtitle_streams_replace_their_own_tracks_and_are_repaired`, and `subtitle_names::tests`.
