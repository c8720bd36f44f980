# Appending to a raw file sent unchanged chunks again

**Found by** an independent model-run test of the command line.

**Symptom.** One byte appended to 40 MiB sent 41 chunks.

**Cause.** A range key covers the range's end, and the last range ended with the file.

**Fix.** A revision keeps the saved ranges that fit, and puts further segments in new ranges.

**Cost.** A truncation inside a range still sends the rest of that range, up to 255 chunks. Ranges of one segment, or a
key from the nominal end, would avoid that, but would change every first upload's chunks, so that an upload from 0.2.0
could not resume. Neither was built.

**Test.** `raw_revision_of_another_length_sends_only_its_new_chunks`.
