# Zeros in a source shortened the film without a note

**Found by** a model-run review of the media code, and reproduced on the release programs.

**How it showed:** An AVI file that was written to a pipe, and whose second half was zeros, was saved with 6 of 12 s.
So were such MXF and fragmented MP4 files, and in Studio also MKV files. One block of zeros in a fragmented MP4 dropped
all later fragments. In AVI, ASF and MXF, and in MKV in Studio, such a block dropped its frames. None got a note.

**Cause:** Demuxers skip zeros or stop at them without an error, and the truncation check needs a declared duration.

**Fix:** `zero_fill.rs` follows the container's elements, for `upload` and Studio. Zeros in place of a header are
reported as damage. If no length is declared and the demuxer reads nothing after them, the file is refused. A repair
with packaging version 1 or 2 only reports them, because the saved film may be complete.

**Cost:** A complete film that declares no length and is padded with zeros cannot be told from a cut one, and is
refused. The search reads every element's header, so Studio reads an MKV or WebM file once more.

**Test:** `failures::refuses_a_file_without_a_declared_length_whose_end_is_zeros`,
`failures::refuses_a_fragmented_mp4_whose_later_fragments_follow_zeros`,
`failures::reports_zeros_within_a_file_but_not_after_its_declared_end`; in `studio-ingest.test.js`, "zeros in place of a
container's headers are refused or reported".
