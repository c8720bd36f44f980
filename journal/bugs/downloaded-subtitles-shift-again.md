# Downloaded subtitles were early when they were added again

**Found by** a model-run review, as a lead that a test then confirmed.

**Symptom.** With an audio lead of 0.2 s, a cue at 0.8 s moved to 0.6 s when its `.vtt` download was passed to `edit`.

**Cause.** A download counts from the first frame, and an added file from the source's sound.

**Fix.** If the film or track has a lead, the download has a WebVTT comment that says so, and `upload`, `edit` and
Studio then subtract nothing. Adding the lead to the download instead would desynchronize it from the downloaded film.

**Cost.** An editor that drops the comment brings the shift back, with the existing note.

**Test.** `downloaded_subtitles_keep_their_times_when_they_are_added_again`.
