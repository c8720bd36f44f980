# Of two streams with one title, the second overwrote the first's track

**Found by** an independent model-run test of the clients.

**Symptom.** Two English subtitle streams had one title. An export with only the second, unchanged, replaced the first track (2 of 2). A unit
test showed the same for audio streams.

**Cause.** Equal labels are numbered by position, so the match by title was one by order, and it preceded the match by content.

**Fix.** Among the tracks whose labels differ only by that number, equal content decides first, for subtitles and audio.

**Cost.** Audio streams that share a title are hashed once more. Changed streams with one title are still matched by order.

**Test.** `streams_with_one_title_are_matched_by_their_cues`, and the rows with `en/Stereo` in `audio_names::tests`.
