# Added tracks were late if the picture started shortly after the sound

**Found by** an independent model-run test of the clients.

**Symptom.** With a first frame 0.2 s after the first sound, a WAV dub and a subtitle file that were made for the source
were 0.2 s late (2 of 2).

**Cause.** Sound that leads by up to 0.25 s is cut, so the film starts at its first frame. Embedded tracks moved with
that start, but an added file's time 0 was the film's.

**Fix.** The film's origin records the lead, and `upload`, `edit` and Studio subtract it from added files. An audio file
with a picture is still aligned by that picture. A repair uses the saved lead, which is 0 in earlier releases. Starting
the film at the sound instead would encode every such video, including MP4 files with B-frames and no edit list.

**Cost.** A file that counts from the first frame, other than [a downloaded `.vtt`](downloaded-subtitles-shift-again.md), is early by the lead, which a note
names. A title from an earlier release learns its lead only from `upload --revision-of`, after which its added files
must be added again.

**Test.** `subtitles::keeps_a_subtitle_file_in_sync_with_a_picture_that_starts_late` and
`subtitles::edit_keeps_added_files_in_sync_with_a_picture_that_starts_late`. In `studio-ingest.test.js`, "added files
stay in sync with a picture that starts after the sound".
