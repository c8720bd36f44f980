# An embedded dub did not replace an added one

**Found by** an independent model-run test of the clients.

**Symptom.** After `edit --audio fr=FILE`, an export with a corrected French stream left both dubs, the old one first (2
of 2). A recut was refused.

**Cause.** Streams were matched only with tracks from video files.

**Fix.** The sole stream of a language that no stream has had takes the name `audio:LANG`. From then on that track
counts as a stream's, so a later export undoes no edit that replaced or removed it.

**Cost.** None. An added track in a language that a stream has too, such as an audio description, is never replaced.

**Test.** `stream_replaces_an_added_dub_but_not_its_later_correction`.
