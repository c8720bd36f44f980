# The command line ignored the track titles of MP4 files

**Found by** an independent model-run test of the clients.

**Symptom.** An MP4 had English subtitles titled "Dialogue" and "SDH". An export with only the second overwrote the first (2 of 2). A commentary was
labelled "English 2".

**Cause.** MP4 stores a title in `trak/udta/name`, which ffmpeg 5.1 writes but does not read.

**Fix.** From packaging version 3, `Source::apply_movie_tracks` gives that title to a stream that has none.

**Cost.** One more read of the movie box. A title from 0.2.0 has generated labels, so a later export with fewer subtitle streams of one language
replaces a track only by equal cues, and otherwise adds one.

**Test.** `versions::version_3_labels_the_tracks_of_an_mp4_file_with_their_titles`.
