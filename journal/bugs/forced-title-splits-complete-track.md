# A forced track titled "English" kept an untitled stream from its track

**Found by** a model-run review, and confirmed on real processes.

**Symptom.** A title had a complete track "Dialogue" and a forced track "English". An export with only the corrected complete stream, now
without a title, added a third track.

**Cause.** A stream with the label of a forced track may be that track without its flag, so it replaces no complete one. An untitled
stream has the label "English" too.

**Fix.** Packaging reports which streams have no title, and the rule skips them.

**Limit.** A sole stream that is itself titled "English" and has new cues is still added. It may be either track, and adding it loses neither.

**Test.** `forced_track_that_is_titled_with_its_language_does_not_resemble_an_untitled_stream`, and the rows with `eng:forced/English` in
`subtitle_names::tests`.
