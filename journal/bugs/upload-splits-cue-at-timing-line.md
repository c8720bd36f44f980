# An upload split an embedded cue at a timing line in its text

**Found by** the model that fixed `download-splits-cue-at-timing-line`.

**Symptom.** In MP4 and Matroska, a cue with the line `00:00:05,000 --> 00:00:06,000` lost that line, and its later
lines became a cue at 5 s.

**Cause.** ffmpeg extracts the stream as SubRip, which has no escapes, so the parser could not tell a packet's times
from its text.

**Fix.** Each stream is extracted twice, with different time offsets. From packaging version 3, only the lines that
differ start packets. Muxers join the cues of a file without blank lines, so a timing line still starts a cue, with a
note, if it follows text and a cue number, or if the stream is WebVTT. Such cues lacked the extraction's offset, which
made one 0.9 s early in the test; they now get it.

**Cost.** Embedded subtitles are extracted twice.

**Test.** `subtitles::keeps_a_timing_line_in_the_text_of_an_mp4_cue`,
`subtitles::keeps_a_timing_line_in_the_text_of_a_matroska_cue` and
`subtitles::separates_the_cues_that_a_muxer_joined_for_lack_of_a_blank_line`.
