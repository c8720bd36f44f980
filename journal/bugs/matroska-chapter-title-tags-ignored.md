# `upload` dropped MKV chapter titles that are stored as tags

**Found by** an independent model-run test of [an earlier fix](matroska-editions-mixed.md), which caused it.

**Symptom.** Chapters with a `TITLE` tag and no string of their own became "Chapter 1" and "Chapter 2", without a note.

**Cause.** The project's own reader replaced ffprobe's list, and read only `ChapterString`. ffprobe merges the tags.

**Fix.** A chapter takes the title of ffprobe's chapter with its `ChapterUID`, and otherwise its own string.

**Cost.** None. A chapter that ffprobe omits, because it is out of order, still has only its own string.

**Test.** `notes::takes_matroska_chapter_titles_from_tags`.
