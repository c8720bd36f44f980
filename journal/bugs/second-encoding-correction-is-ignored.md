# An embedded stream's encoding could be corrected only once

**Found by** an independent model-run test.

**Symptom.** The third `upload --revision-of --subtitle-encoding` exited with 0, and kept the second one's garbled text.

**Cause.** The second upload had its predecessor's video file, so it counted as an edit, which later uploads keep.

**Fix.** A revision records the encodings of its streams. A change that comes with other encodings is the file's, and no edit.
Counting the option as naming the track was rejected: such a file needs it in every upload, which would undo real edits.

**Cost.** Metadata version 4, only for such films.

**Test.** `encoding_of_an_embedded_stream_can_be_corrected_repeatedly`.
