# The upgrade ended paid subtitles of another version

**Found by** an independent model-run test.

**Symptom.** Subtitles that 0.4.0 had sold for a version with another dub played in no link, and were not refunded.

**Cause.** The [new rule for what a rental covers](../sale-admission.md) applied to sales under the old one.

**Fix.** The migration marks the rentals of subtitles. While one runs, the link of its version follows the old rule. A refund would have taken away what was sold, and the old rule for all subtitles would let joined viewers open a version for their price.

**Cost.** One column, and one read for a viewer with subtitles and another version.

**Test.** `subtitles_that_schema_version_7_has_sold_for_another_version_keep_playing`.
