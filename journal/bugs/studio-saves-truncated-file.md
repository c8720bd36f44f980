# Studio saved a file that lacked its last second

**Found by** an independent model-run test of the clients.

**How it showed:** A cut MP4 and a cut MKV were "copied without loss" with 272 and 273 of 288 frames (2 of 2).

**Cause:** Studio compared only durations, with a tolerance of 1 s.

**Fix:** It refuses a file that is shorter than its `mdat` box, its Matroska segment or, in a segment of unknown length,
its last element. A repair with packaging version 1 or 2 is unchanged.

**Cost:** An MKV file that lacks only its index is refused too.

**Test:** In `studio-ingest.test.js`, "a file that lacks less than its last second is refused".
