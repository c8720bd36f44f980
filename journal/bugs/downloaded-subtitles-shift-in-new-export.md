# Downloaded subtitles were early in an export with an audio lead

**Found by** an independent model-run test of recent changes.

**Symptom.** Subtitles from a film without an audio lead were passed with a recut that has one. A cue moved from 3.0 s
to 2.8 s (2 of 2).

**Cause.** The download had [its comment](downloaded-subtitles-shift-again.md) only if its own film had a lead.

**Fix.** Every `.vtt` download of a film from 0.3.0 has the comment.

**Cost.** Downloads of films from earlier releases keep their bytes, and are still shifted, with a note. Those releases
saved an added file's times unchanged, so their reference is unknown.

**Test.** `downloaded_subtitles_keep_their_times_in_an_export_with_an_audio_lead`.
