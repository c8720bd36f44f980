# The titles of an MP4 file swapped tracks that 0.2.0 had saved

**Found by** an independent model-run test of the MP4 changes.

**Symptom.** 0.2.0 saved two English streams, of which the first had a title. With the next export, the untitled stream replaced the first
track, and a removed stream returned. It was a regression of [the fix that reads those titles](mp4-track-titles-ignored.md).

**Cause.** Both saved tracks seemed untitled, so the untitled stream took the first one.

**Fix.** While a track of its kind and language was last saved before packaging version 3, an MP4 stream is matched without a title that no
revision has. It is still labelled with it.

**Cost.** Such streams are matched by content and order, as by 0.2.0.

**Test.** `title_that_an_earlier_packaging_version_did_not_read_is_ignored`, and the finder's script with the programs of 0.2.0.
