# A repair with another picture skipped a track that a later export shares

**Found by** an independent model-run test of [a fix](repair-with-other-bytes-waits.md) that was never released.

**Symptom.** The latest revision's picture was intact, and its inherited subtitles were not restored.

**Cause.** Only the repaired revision's picture decided whether its other chunks were worth moving.

**Fix.** They are also moved if the epoch has another export.

**Cost.** Such a repair waits 5 minutes again.

**Test.** `source_with_another_picture_restores_the_track_that_a_later_export_shares`.
