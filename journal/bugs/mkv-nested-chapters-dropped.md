# Nested Matroska chapters were dropped without a note

**Found by** an independent model-run test of the clients.

**Symptom.** Only the top-level chapters were saved, with no note. A disabled chapter was kept, and an ordered edition's
cuts were ignored silently.

**Cause.** The reader listed and counted only an edition's direct children, and read neither flag.

**Fix.** `upload` and Studio count nested chapters in their note, leave out disabled ones from packaging version 3, and
note an ordered edition.

**Cost.** None.

**Test.** `notes::notes_nested_matroska_chapters` and `notes::takes_the_first_title_of_each_enabled_matroska_chapter`.
