# An audio file that replaced the default stream lost that position

**Found by** an independent model-run test of recent changes.

**Symptom.** French was the default of both the title and the export. With `--audio fr=FILE`, English became the default
(3 of 3). [An earlier fix](embedded-dub-never-becomes-default.md) was incomplete.

**Cause.** The replaced stream is removed, and the file's track follows all streams, so the second stream counted as the
first.

**Fix.** The order of the streams is read from the names that the origin records.

**Cost.** None.

**Test.** `audio_file_that_replaces_the_default_stream_stays_the_default`.
