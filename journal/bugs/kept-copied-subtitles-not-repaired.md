# Corrected subtitles that an export had copied could not be repaired

**Found by** an independent model-run test of the media changes.

**Symptom.** An export with other keyframes still had the outdated stream, so it copied the corrected track. After the loss of its packs, a
repeat of the upload did not restore that track.

**Cause.** A repair copied a track again only if the file had no stream of that name.

**Fix.** It copies the track unless the stream yields the saved chunks.

**Cost.** Such a stream is encrypted once more for the comparison.

**Test.** `repair_copies_corrected_subtitles_again_although_the_export_has_their_stream`.
