# New subtitles stayed hidden

**Found by** a model-run test of 0.3.0.

**Symptom.** After `publish --offer subtitles=free`, `edit --subtitle fr=FILE` and `publish --latest` said "Published" without French.
`--offer film=` alone hid every subtitle.

**Cause.** `subtitles=` was expanded once, to the tracks of that time, and a track without an offer was not mentioned.

**Fix.** A new track [gets a price](../free-subtitles.md#new-tracks), and `publish` prints the state of each.

**Test.** `new_subtitle_track_gets_the_price_that_the_owner_chose_for_the_others`.
