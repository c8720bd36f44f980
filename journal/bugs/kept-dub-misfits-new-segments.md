# A kept dub did not fit the segments of a new export

**Found by** an independent model-run test of recent changes.

**Symptom.** An edit had corrected a dub that an export embedded. An export with other keyframes kept it, so a seek
lacked up to 0.8 s of sound (2 of 2). This was a regression of [an earlier fix](embedded-dub-keeps-old-dub.md).

**Cause.** The timeline check skipped every track that the video file has, although the revision can inherit such a
track.

**Fix.** The check covers all inherited audio tracks.

**Cost.** Such an export needs `--audio` or `--remove-track`, as the error says.

**Test.** `export_with_other_keyframes_cannot_keep_a_corrected_dub`.
