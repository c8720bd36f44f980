# Subtitles that were ordered in 0.4.0 and paid later did not play

**Found by** an independent model-run test.

**Symptom.** The payment was kept, and no link had them.

**Cause.** The migration [marked only rentals](upgrade-ends-paid-subtitles.md).

**Fix.** It marks orders too, and an order that a restore replays counts as marked.

**Cost.** After a restore, a joined viewer's replayed subtitles can open their version.

**Test.** `subtitles_that_schema_version_7_has_sold_for_another_version_keep_playing`.
