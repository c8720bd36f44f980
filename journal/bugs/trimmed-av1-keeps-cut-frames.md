# A trimmed AV1 file was saved with the frames that were cut off

**Found by** an independent model-run test of the clients.

**Symptom.** An AV1 MP4 that `ffmpeg -ss 4.5 -c copy` had trimmed was saved with 240 frames instead of 132 (3 of 3). A dub in such a file
was 4.5 s late.

**Cause.** Packaging relied on the decoder to drop the packets that an edit list hides. ffmpeg 5.1's `libdav1d` returns them.

**Fix.** If the decoder returns more frames than there are visible packets, packaging version 3 removes those before the first and after the
last visible one, and the encoder skips them. A dub's first frame is never earlier than its first visible packet.

**Cost.** Frames that are hidden in the middle have the times of visible ones, so with such a decoder that file is refused with this cause.

**Test.** The three tests with `av1` in their names in `crates/io/media/tests/packaging/timing.rs`.
