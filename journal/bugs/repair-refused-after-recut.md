# A repair was refused after a recut

**Found by** an independent model-run test of the command line.

**Symptom.** "track audio:fr does not fit the new video's segments", or "the title has no track" for a repeated
`--remove-track`.

**Cause.** The source was merged with the latest revision even to heal an earlier one.

**Fix.** `SourceRequest` names the revision to heal, and the source follows that revision's metadata. Removing a track
that an earlier revision had and the latest lacks is no error.

**Cost.** None.

**Test.** `repair_uses_the_saved_revisions_tracks_and_keeps_a_later_cut`.
