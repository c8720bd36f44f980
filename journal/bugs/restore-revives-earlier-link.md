# A restore revives an ended link of 0.4.0

**Found by** an independent model-run test of a fix.

**Symptom.** The mistyped address's link played the viewer's later rentals.

**Cause.** Only a link that this release has mailed leaves a marker when it ends.

**Fix.** None yet. Untried: also mark a viewer with a migrated join, and look for the marker before such a link opens.

**Test.** Its script, which is expected to fail.
