# Studio did not record the subtitle streams that it left out

**Found by** a model-run review, with a temporary simulated test.

**Symptom.** Studio saved a file with a subtitle stream, and the owner added a subtitle file. A later export's stream replaced that
file, with a note. After a first upload from the command line, the file would have been kept.

**Cause.** Studio only counts subtitle streams, so it left the origin's `subtitle_streams` empty, which means that there are none.

**Fix.** If the file has such a stream, Studio records `subtitle:*`, which stands for any subtitle track. A subtitle file from a later
edit or option then counts as the replacement of that stream. An export still adds a track that the title lacks, and later ones replace it.

**Cost.** The languages stay unknown, so in such a title an added file of any language is kept, with a note, until `--subtitle` replaces it.

**Test.** `exports::export_keeps_a_file_that_may_replace_a_stream_that_studio_left_out` (simulated), and "an export keeps a subtitle file
only if Studio left out a stream" in `studio-revisions.test.js`.
