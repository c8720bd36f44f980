# A resumed original accepted any file

**Found by** a model-run test of the pages in Chromium.

**Symptom.** After a reload during "Also keep the original file", another file was "Saved byte for byte" as the film's original.

**Cause.** The record of the unfinished original did not identify its file.

**Fix.** It has the original's title once the file has been read. Before that, the file must hash to its film's title.

**Cost.** One more read of the file, if the page closed before the first had ended.

**Test.** "a resumed original must be the file of its film" in `web/tests/studio-transfers.test.js`.
