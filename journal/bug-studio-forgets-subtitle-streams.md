# Studio does not record the subtitle streams that it leaves out (open)

**Found by** a model-run review, with a temporary simulated test.

**Symptom.** Studio saves a file with a subtitle stream. `upload --revision-of --subtitle` then saves an export without it. A third export's
stream replaces that subtitle file, with a note. After a first upload from the command line, the file would be kept.

**Cause.** Studio only counts subtitle streams, so it leaves the origin's `subtitle_streams` empty.

**Not attempted.** Studio would have to read each stream's language and flags from Matroska and MP4.

**Test.** None yet.
