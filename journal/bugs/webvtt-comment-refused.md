# Timecodes in a WebVTT comment were refused

**Found by** an independent model-run test of media handling.

**How it showed:** "expected times such as" for a comment or an identifier (2 of 2).

**Cause:** Any line outside a cue with four colons was a mistyped timing line.

**Fix:** In WebVTT, comments and the line before a valid timing line are text.

**Cost:** None.

**Test:** `parse::tests::accepts_timecodes_in_webvtt_comments_and_identifiers`.
