# Downloads split a cue at text that resembles a timing line

**Found by** a model-run review of the media code, and reproduced on the release programs.

**How it showed:** In MKV and MP4, a cue with the line `00:00:05,000 --> 00:00:06,000` lost that line, and its later
lines became a cue at 5 s. In MP4, a cue also lost everything after a line of spaces.

**Cause:** The cues reach ffmpeg as SubRip, whose demuxer starts a cue at any line with two times around an arrow, and
whose decoder ends a cue at a line of spaces.

**Fix:** `subrip.rs` separates the arrow's characters as it does those of a tag, and leaves out lines of spaces.

**Cost:** In MKV, every `-->` of the dialogue contains an invisible word joiner.

**Test:** `downloads::keeps_text_that_resembles_a_timing_line`, `downloads::keeps_text_after_a_line_of_spaces`.

An upload still starts a cue at a valid timing line within SubRip or MP4 text. Files that lack the blank line between
cues need that, and so do the streams that were muxed from them.
