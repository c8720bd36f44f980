# The file that Studio had saved counted as a recut on the command line

**Found by** an independent model-run test of the clients.

**Symptom.** A file's sound ended 60 ms after its picture. After Studio had saved it, `upload --revision-of` with that file refused to keep added
subtitles (2 of 2), and `upload --subtitle` refused to keep a dub.

**Cause.** Studio ignores an audio tail of up to 100 ms, and the command line counted any tail.

**Fix.** If the saved revision ends with the file's picture, the command line leaves out a tail of up to 125 ms, with a note. It does so only if
the whole film has another duration than the saved one and the shortened film has that duration. A repair therefore reaches the same result from
its revision's duration alone, and no title that the command line saved earlier is affected.

Two alternatives were rejected. A wider tolerance would take a cut of three frames for none, and would not make a dub fit. A new rule for either
packager would turn the next revision of its 0.2.0 titles into a recut.

**Cost.** Such a revision loses that tail, and its video is planned twice.

**Test.** `versions::a_short_audio_tail_is_left_out_only_to_keep_the_saved_duration`, and "an MP4 with a short audio tail is no recut on the command
line" in `studio-ingest.test.js`.
