# The rate of an edit list was ignored

**Found by** an independent model-run test of the clients, which wrote the edit itself.

**Symptom.** An edit presented 8 s of media in 4 s. The first 4 s were saved at normal speed, and the rest was dropped (3 of 3).

**Cause.** Neither ffmpeg nor Studio's demuxer applies the rate, and `read_movie_tracks` discarded it.

**Fix.** From packaging version 3, both packagers refuse a stream that would become a track if an edit presents it at a rate other than 1. That
includes the rate 0, which holds a frame. The rate of an empty edit, or of a later one without a duration, does not count.

**Cost.** Such a file must be exported again.

**Test.** `failures::refuses_an_edit_list_that_changes_the_speed`, and "an MP4 whose edit list changes the speed is refused" in `studio-ingest.test.js`.
