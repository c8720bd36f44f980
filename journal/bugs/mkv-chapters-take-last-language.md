# Matroska chapters took their last title

**Found by** an independent model-run test of the clients.

**Symptom.** Chapters with several `ChapterDisplay` elements got titles in mixed languages.

**Cause.** The fix of `matroska-chapter-title-tags-ignored` preferred ffprobe's title, which without a tag is the last
string.

**Fix.** The project's reader parses the `TITLE` tags itself, and otherwise takes the first string.

**Cost.** None.

**Test.** `notes::takes_the_first_title_of_each_enabled_matroska_chapter`.
