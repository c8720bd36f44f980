# Firefox ignored a copy's container tags

**Found by** an independent model-run test of media handling.

**How it showed:** Untagged SD video showed 29,160,61 for 40,180,60, and anamorphic video was squeezed (4 of 4).

**Cause:** Firefox reads both only from the bitstream.

**Fix:** From packaging version 3, the command line writes them there with `h264_metadata` or `vp9_metadata`. Studio
rewrites the H.264 parameter set of the track's header and removes its repetitions among the frames (`h264.rs`), and
sets the matrix in VP9 keyframes (`vp9.rs`). That changes chunks, so Studio now repairs a title with the packaging
version of its latest revision, as the command line does.

**Cost:** The copy parses the bitstream. A title of version 2 keeps the fault until `upload --revision-of` packages it
again. Studio packages once for a repair, so it cannot restore such video in an earlier revision of another version.

**Test:** `picture::declares_colors_and_aspect_ratio_in_the_bitstream_of_a_copy`; in `studio-ingest.test.js`, "a copy
declares its colors and aspect ratio in its bitstream, for Firefox" and "a copy of untagged VP9 declares its colors"; in
`studio-repair.test.js`, "a repair uses the packaging version of its title".
