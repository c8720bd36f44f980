# mpv and ffmpeg played only part of a VP9 chapter link

**Found by** an independent model-run test of the fix for [late HLS seeks](hls-seeks-late.md). No release had it.

**How it showed:** At the `url` of `play`, both players got 50 of the 200 frames of chapter 2, and exited with status 0.
They got no frame of chapter 4.

**Cause:** `play` redirected them to `dash/manifest.mpd`, but libavformat resolves a manifest's relative URLs against the
URL before the redirect. The HLS handler therefore answered. It numbers the title's segments, whereas DASH numbers the
excerpt's. The test played a whole film, where the two are equal.

**Fix:** There is no redirect. The response is the manifest itself, and its URLs start with `dash/`.

**Cost:** None.

**Test:** `viewing::plays_vp9_chapter_links_through_the_hls_url`.
