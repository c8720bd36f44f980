# A repair made the rough cut the latest revision

**Found by** an independent model-run test of the command line.

**Symptom.** `upload rough.mp4` without the first upload's `--no-renditions` stored the rough cut again as the latest
revision, and left its link dead.

**Cause.** The fingerprint covers the options, so no saved revision matched, and the upload counted as a change.

**Fix.** Without options, an upload to an existing title is a repair of its first revision, which only that file can
have created. With options, it is refused unless the latest revision has that file's main track.

**Cost.** A plain repeat does not add the default renditions to a title that has none. After a rotation with other
options, the refusal can be needless; it names `--revision-of`.

**Test.** `repair::repair_under_other_options_restores_the_first_revision_and_adds_none`, and
`repair_uses_the_saved_revisions_tracks_and_keeps_a_later_cut` with processes.
