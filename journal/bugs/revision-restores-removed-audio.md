# A revision restored a removed audio stream

**Found by** an independent model-run test of the clients.

**Symptom.** After a first upload of English and French with `--remove-track audio:2`, an export with English, German
and French was saved with French and without German.

**Cause.** The removal recorded only the positional name, and no revision had the language.

**Fix.** The origin records the audio streams that the upload removed, and they take part in the matching by language.

**Cost.** None.

**Test.** In `crates/apps/cli/tests/revisions.rs`, the end of
`export_without_a_middle_audio_stream_keeps_every_language_under_its_name`.
