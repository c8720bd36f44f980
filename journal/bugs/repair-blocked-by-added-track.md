# An added track blocked a repair in Studio

**Found by** an independent model-run test of Studio.

**Symptom.** The repair failed with advice about command-line options, and removing the track failed with advice to
repair.

**Cause.** The copy under new keys could not inherit the added track.

**Fix.** The repair restores the film's own tracks and names the lost one. The owner adds it again, removes it, or saves
a new version without it. The upload does not wait for a pack of which it has no chunk.

**Cost.** None.

**Test.** `studio-repair.test.js`.
