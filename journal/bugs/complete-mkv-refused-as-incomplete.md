# Studio refused a complete MKV

**Found by** an independent model-run test of Studio.

**How it showed:** A 12 s film with a cue until 15 s was "incomplete" (3 of 3).

**Cause:** Matroska's duration is that of its longest stream, which Studio may not read.

**Fix:** With such streams, a file that has all bytes of its segment, and does not end in zeros, is complete.

**Cost:** None.

**Test:** `studio-ingest: an MKV whose subtitles outlast its picture is saved, unless it is cut`.
