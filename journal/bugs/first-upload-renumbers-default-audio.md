# A first upload numbered audio in the file's order

**Found by** the differential test of Studio and the command line.

**Symptom.** If the default stream was not the first, the command line saved it as `audio:2`, against the manual and unlike Studio.

**Cause.** The matcher named new tracks in the file's order, also in a title without any.

**Fix.** New tracks are named in the order of the streams' own numbers.

**Cost.** None. Saved titles keep their names.

**Test.** `first_upload_numbers_the_default_stream_first`, and `web/tests/studio-inventory.test.js`.
