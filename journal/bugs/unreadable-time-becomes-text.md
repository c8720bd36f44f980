# Unreadable SRT times became text

**Found by** an independent model-run test of media handling.

**How it showed:** The cue, with its number and times, was appended to the previous one (6 of 6 forms).

**Cause:** Only lines that start with a digit and have ASCII colons could be timing lines.

**Fix:** Where a timing line belongs, any line with an arrow and eight digits is one. Direction marks in it are ignored,
and a fraction of 1000 is an error, since it can mean 0.1 or 1 s.

**Cost:** None.

**Test:** `parse::tests::reads_or_reports_every_line_in_the_position_of_a_timing_line`.
