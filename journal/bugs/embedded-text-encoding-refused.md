# An MP4 text track that is not UTF-8 failed the upload

**Found by** an independent model-run test of media handling.

**How it showed:** ffmpeg's "maybe missing -sub_charenc option" (2 of 2).

**Cause:** ffmpeg's decoder ran before the named encoding was applied.

**Fix:** When it refuses a track, the samples are copied and decoded like a subtitle file.

**Cost:** Such a track loses bold, italic and underline.

**Test:** `subtitles::decodes_an_mp4_text_track_that_is_not_utf8`.
