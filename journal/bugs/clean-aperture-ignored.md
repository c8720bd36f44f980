# The crop of a MOV or MP4 file was ignored

**Found by** an independent model-run test of the clients.

**How it showed:** A 320x180 picture with a clean aperture of 240x180 was saved with its margins and without a note, by
`upload` (2 of 2) and by Studio.

**Cause:** Only Matroska's crop was parsed, and ffprobe reports a `clap` box only from version 7.1 on.

**Fix:** `read_movie_tracks` reads the box. From packaging version 3, `upload` applies it if the frames have the size
that it refers to, and Studio refuses the file, as it does a cropped MKV.

**Cost:** Such video is encoded instead of copied, and Studio cannot take it.

**Test:** `picture::applies_a_clean_aperture`; in `studio-ingest.test.js`, "an MP4 whose clean aperture hides a part of
the picture is refused".
