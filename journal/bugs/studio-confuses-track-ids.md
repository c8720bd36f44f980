# Studio applied one track's header to another

**Found by** the differential test of Studio and the command line.

**Symptom.** After a compressed Matroska track, the next audio track counted as disabled, and the one after it became the default.
By the code, an MP4 track after a subtitle or timecode track likewise got another track's edit list, language and channel layout.

**Cause.** Studio looked tracks up in the container's headers by the demuxer's `id`, which counts only the tracks that it lists.

**Fix.** From packaging version 6, it uses the container's own ID. The demuxer has that only as a private field.

**Cost.** An upgrade of the demuxer can remove that field, which the test would show.

**Test.** `subtitles-first.mp4` and `muxed.mkv` in `web/tests/studio-inventory.test.js`.
