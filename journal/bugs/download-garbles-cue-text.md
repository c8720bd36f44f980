# Downloads garbled cue text

**Found by** an independent model-run test of media handling.

**How it showed:** MKV and MP4 subtitles showed `&#39;` and `\{` (3 of 3).

**Cause:** ffmpeg's WebVTT decoder knows six character references, and escapes braces for ASS.

**Fix:** `subrip.rs` writes SubRip directly. SubRip has no escapes, so an invisible word joiner follows a `<` that a
player would take for a tag.

**Cost:** The `html-escape` crate.

**Test:** `downloads::keeps_braces_brackets_and_character_references_as_text`.
