# Other keyframes counted as a recut

**Found by** an independent model-run test of the clients.

**Symptom.** An export with the same chapter times and other keyframes could not keep added subtitles, and rentals did
not move to it.

**Cause.** The cut fingerprint covered each chapter's segment indices, so that no range key could open another chapter.

**Fix.** A revision takes those indices from the saved revision with the same times, and records them in its origin, so
the fingerprints of 0.2.0 stay valid. The uploader opens an epoch only if a chapter gets exactly the range that another
had.

**Cost.** Chapter links of the same cut can now have the keys of more revisions. An added audio track still has to be
named again, because its segments no longer fit.

**Test.** `export_with_other_keyframes_is_no_recut` and
`same_cut_keeps_its_epoch_unless_a_range_key_would_open_another_chapter`.
