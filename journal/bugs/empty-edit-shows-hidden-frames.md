# An empty edit after media showed other frames

**Found by** a model-run test of packaging.

**Symptom.** An edit list presented 2.4 s and then 2 s of nothing. The film had 110 frames instead of 60. Studio saved 150 frames of an edit
list that presented 100.

**Cause.** ffmpeg reads an empty edit that follows media as one that presents the track's start. Studio took the end of the whole
list for that of the media.

**Fix.** Packaging version 3 refuses a video or audio track with such a gap of over 0.1 s, and names that cause. Studio ends the
track with its last edit that has media.

**Cost.** Such a file must be exported again. A shorter gap, which can pad a track to the movie's duration, is still filled with the track's
start.

**Test.** `refuses_an_empty_edit_after_media`, and "an MP4 lacks the frames that follow its last edit with media" in `studio-ingest.test.js`.
