# A replaced subtitle stream overwrote a track with the same title

**Found by** an independent model-run test of recent changes.

**Symptom.** Two streams had one title, and `--subtitle` replaced the first. A repeat added a revision, and the next
export saved the replaced cues as the second track (3 of 3). This was a regression of [an earlier
fix](subtitle-file-drops-wrong-stream.md).

**Cause.** The replaced stream's label was never saved, so it seemed to identify the second track.

**Fix.** A label identifies another track only if no other complete text stream of the video file has it.

**Cost.** Of several streams with one title, the file always replaces the one in its position, with a note.

**Test.** `replaced_stream_does_not_overwrite_a_track_with_the_same_title`.
