# A rotation in an SEI message was ignored

**Found by** a model-run review, as a lead that a test then confirmed.

**Symptom.** H.264 that only a display orientation message rotates was saved sideways, without a note.

**Cause.** Only the container's display matrix was read.

**Fix.** From packaging version 3, `upload` and Studio refuse such video with that cause. Applying the rotation was
built first, and failed: the encoding had 24 of 25 frames, presumably because ffmpeg 5.1 resets its filters when the
side data changes.

**Cost.** Video that only an SEI message rotates or mirrors must be exported upright.

**Test.** `picture::refuses_an_orientation_that_only_the_bitstream_declares`. In `studio-ingest.test.js`, "SEI.mp4 is
refused". No test has HEVC. With the refusal disabled, the Rust test fails at its first case, `rotate=90`, which is
accepted.
