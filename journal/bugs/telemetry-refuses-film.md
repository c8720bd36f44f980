# A drone's telemetry refused its film

**Found by** an independent model-run test.

**Symptom.** Text for every frame exceeded the limit of a chapter's subtitles, and the error named no stream.

**Cause.** The limit failed the upload, for an embedded stream as for a file.

**Fix.** Such a stream is left out with a note, as in Studio.

**Cost.** None.

**Test.** `leaves_out_a_text_stream_that_exceeds_a_chapter_s_limit`.
