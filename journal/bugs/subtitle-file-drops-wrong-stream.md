# A subtitle file dropped the stream of another track

**Found by** an independent model-run test of recent changes.

**Symptom.** A title had dialogue and SDH subtitles. An export with only a corrected SDH stream, and `--subtitle
eng=DIALOGUE`, kept the old SDH track (2 of 2).

**Cause.** Packaging dropped the stream by its positional name, before it was matched with the saved tracks.

**Fix.** A stream with the title of another track is packaged beside the file, and then matched. A repair follows the
name that the origin records.

**Cost.** None. An untitled, unflagged stream in the file's position is still replaced, with a note, because only its unread cues
could identify it.

**Test.** `subtitle_file_does_not_replace_the_stream_of_another_track`.
