# A stream whose forced flag was restored became a second track

**Found by** an independent model-run test of recent changes.

**Symptom.** One export changed only a titled stream's forced flag. The next restored the flag and corrected the cues,
which were added as a new track (2 of 2 in each direction). For complete tracks, this was a regression of [an earlier
fix](complete-subtitles-replace-forced-ones.md).

**Cause.** Matching by title compared the flag only with that of the last stream that was renamed to the track.

**Fix.** The flag in the track's own name matches too.

**Cost.** A track whose latest stream had another flag than its name matches either by title.

**Test.** `stream_with_a_restored_forced_flag_replaces_its_track`.
