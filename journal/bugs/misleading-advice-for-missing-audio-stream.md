# An error advised `--audio` for a track that it cannot replace

**Found by** a model-run review, and confirmed on real processes.

**Symptom.** An export with other keyframes and without the stream `audio:2` was refused with "add it again with --audio".

**Cause.** `--audio` makes only tracks named `audio:LANG`.

**Fix.** For a track from a stream, the error asks for an export with that stream. The error of a recut names that remedy too.

**Cost.** None.

**Test.** `export_with_other_keyframes_is_asked_for_an_audio_stream_that_it_lacks`.
