# A seek in a film without audio could crash the player

Found by an independent model-run test of exact seeks.

**Symptom.** In Chromium, a seek in a silent film with the reordered layout ended in "Uncaught RuntimeError:
unreachable".

**Cause.** A seek that skips a part of a chunk does not return that chunk, so without an audio chunk the read completes
with none. The viewer took the first chunk of every completed read.

**Fix.** A read without a chunk finishes no `read_chunk` call. Those calls have no layout, so they always get their
chunk.

**Cost.** None.

**Test.** `web/tests/exact-seek.test.js`: "chromium shows the exact frame of a film with a variable frame rate".
