# A new export undid the first upload's options

**Found by** an independent model-run test of the clients.

**Symptom.** After `upload A --remove-track audio:2 --subtitle en=FILE`, a regraded export brought back `audio:2` and the
draft subtitles.

**Cause.** Edits were derived from pairs of revisions. A first revision has no predecessor, and neither has a track that
an export introduces and its own command removes.

**Fix.** The recorded overrides of a file's first revision count as edits. No revision shows what that file embeds, so
they apply to every later export with that track, and a note says so.

**Cost.** A later export's corrected subtitles need `--subtitle` too. A fingerprint of the replaced stream would avoid
that, but packaging does not extract a stream that an option replaces.

**Not fixed.** 0.2.0 recorded no options, so `--revision-of` of such a title needs them again.

**Test.** `export_keeps_what_the_first_upload_s_options_changed`, and the model
`exports_replace_each_other_and_undo_no_edit`, which now expects this rule (300 seeds, simulated).
