# Complete subtitles replaced forced ones of the same title

**Found by** an independent model-run test of recent changes.

**Symptom.** An export added a complete stream with the title of a forced track. It was saved as `subtitle:fre:forced`
(3 of 3).

**Cause.** Matching by title compared the forced flag in one direction only.

**Fix.** The flags must be equal, unless the track is from a release that recorded none.

**Cost.** A stream that both loses its flag and changes its cues is added as a new track.

**Test.** The rows with `eng:forced/A` in `subtitle_names::tests`.
