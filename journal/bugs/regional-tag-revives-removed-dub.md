# A removed dub with a regional tag returned after the upgrade

**Found by** an independent model-run test of the fix.

**Symptom.** A recut saved the removed `pt-BR` dub of a film from 0.4.0 as a new track, with exit status 0.

**Cause.** The [inventory](../stream-inventory.md) reads the region, 0.4.0 recorded `pt`, and the matcher compared tags as strings.

**Fix.** A tag is compatible with one that only adds subtags. Equal content then selects the track, and other content is refused with the `--map` options.

**Cost.** The first recut of such a film needs `--map`. Matching by order was rejected, because `pt-BR` and `pt-PT` both fit a saved `pt`.

**Test.** `audio_and_subtitles_are_matched_by_the_same_rules`.
