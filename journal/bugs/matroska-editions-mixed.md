# `upload` mixed the chapters of an MKV file's editions

**Found by** an independent model-run test of the clients.

**How it showed:** A film got three chapters of one edition and the last of the default one. A chapter that was listed
out of order was dropped. Neither got a note (2 of 2).

**Cause:** ffprobe concatenates all editions, and omits a chapter that starts before the previous one.

**Fix:** From packaging version 3, `matroska.rs` reads the visible chapters of the default edition, as Studio does. Both
now note how many others they leave out.

**Cost:** Hidden chapters are no longer chapters. An older title keeps its chapters until `upload --revision-of`.

**Test:** `notes::takes_the_visible_chapters_of_the_default_matroska_edition`; in `studio-ingest.test.js`, "an MKV keeps
a disabled audio track, and reports what is left out".
