# A track that was removed with an export that lacked it returned

**Found by** an independent model-run test of the clients.

**Symptom.** An export without the commentary and the subtitles was uploaded with `--remove-track` for both. The next export had those
streams again, and they were saved without a note (2 of 2).

**Cause.** The origin recorded only the removals of the video file's own tracks.

**Fix.** It also records the removal of a track that an earlier video file had. The lost tracks that Studio leaves out of a new version
are not recorded, nor are tracks that only `--subtitle` or `--audio` provided.

**Cost.** As after `edit --remove-track`, only `--subtitle` or `--audio` adds such a track again.

**Test.** `removal_with_an_export_that_lacks_the_tracks_keeps_only_earlier_streams_out`, and
`exports::removal_with_an_export_that_lacks_the_track_counts_if_an_earlier_export_had_it` (simulated).
