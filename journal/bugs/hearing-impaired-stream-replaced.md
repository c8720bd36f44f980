# An untitled hearing-impaired stream was taken for the dialogue

**Found by** a model-run review, and confirmed on real processes.

**Symptom.** `--subtitle en=FILE` replaced an untitled `eng` stream that was flagged for the hearing impaired, with a note. An export
with only that stream replaced the title's dialogue track.

**Cause.** Packaging ignored the flag, so the stream was matched as an untitled one, by its position.

**Fix.** Packaging version 3 gives it the title "Hearing impaired", which changes no chunk. That alone would swap two tracks when an export
gains or loses the flag, or follows a revision of 0.2.0. So if the untitled streams are as many as such tracks, their order still decides. For
1,163,520 generated cases without the flag, the names were the same with and without that rule.

**Cost.** Only the track's own code replaces it: `--subtitle eng=FILE` does, with a note, and `en=FILE` adds a track.

**Test.** `subtitle_file_does_not_replace_an_untitled_hearing_impaired_stream`, `untitled_hearing_impaired_stream_replaces_its_own_track`,
and the rows with `~` in `subtitle_names::tests`.
