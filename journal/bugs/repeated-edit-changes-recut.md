# The repair of an edit changed a later cut

**Found by** an independent model-run test of the clients.

**Symptom.** An edit's link failed, because the first cut's video was lost. Repeating the edit exited with 0, healed
nothing, and replaced or removed the subtitles of a later recut (2 of 2).

**Cause.** An edit counted as a repair only if it had restored a pack.

**Fix.** An edit whose own earlier revision has lost tracks adds no revision. The error names those tracks, and how to
apply the edit to the latest revision.

**Cost.** While that revision stays lost, the same edit needs a further option, such as `--name`.

**Test.** `repeated_edit_whose_revision_is_lost_does_not_change_a_later_export`.
