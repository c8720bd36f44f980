# A repair used the latest revision's renditions

**Found by** an independent model-run test of the command line.

**Symptom.** After `edit --remove-track video:480p`, no pack was reproduced, and all links stayed dead.

**Cause.** The sizes came from the latest revision, and packs interleave all tracks.

**Fix.** A repair packages the sizes of the revision that it heals, with its packaging version.

**Cost.** A film is packaged once for each revision that needs healing; finished steps are reused.

**Test.** `repair_uses_the_saved_revisions_tracks_and_keeps_a_later_cut`.
