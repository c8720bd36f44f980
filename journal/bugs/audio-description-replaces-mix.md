# An untitled audio description replaced the mix

**Found by** a model-run review, and confirmed on real processes.

**Symptom.** An export with only a new version of the stream that was flagged for the visually impaired replaced the main audio track.

**Cause.** Packaging ignored the flag, so the stream was matched by its position.

**Fix.** Packaging version 3 gives it the title "Audio description", which changes no chunk. Equal sound decides before that title, and the
order still does if the flag was only added or omitted.

**Cost.** If the flag moves and the newly flagged stream has also changed, the flag decides. Studio does not read the flag.

**Test.** `untitled_audio_description_replaces_its_own_track`, and the rows with `~` in `audio_names::tests`.
