# Sound and cues of a Smooth Streaming file were early

**Found by** an independent model-run test of recent changes.

**Symptom.** With B-frames and `ffmpeg -f ismv`, sound and cues preceded the picture by 80 ms (3 of 3).

**Cause.** [The measurement of ffmpeg's delay](fragmented-mp4-picture-is-late.md) required a `tfdt` box, which such
fragments lack.

**Fix.** Without that box, a track's first sample is decoded at time 0.

**Cost.** None.

**Test.** The `ismv` case of `subtitles::keeps_cues_and_sound_in_sync_with_fragments_that_have_negative_offsets`.
