# A stream that replaced an added dub never became the default

**Found by** an independent model-run test of recent changes.

**Symptom.** After `edit --audio fr=FILE`, an export with French as its default stream left English as the default (3 of
3). This was a regression of [an earlier fix](embedded-dub-keeps-old-dub.md).

**Cause.** Streams were recognized by their numbered names, which one that is saved as `audio:fr` lacks.

**Fix.** The default track is chosen and matched among the names that the origin records too.

**Cost.** None.

**Test.** `default_stream_that_replaces_an_added_dub_becomes_the_default`.
