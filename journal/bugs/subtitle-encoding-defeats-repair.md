# An encoding option prevented the repair of copied subtitles

**Found by** an independent model-run test of the clients.

**Symptom.** An export with another audio lead and `--subtitle-encoding` had copied the saved subtitles. Its repair with
`--subtitle` exited with 0 after 314 s, healed nothing, and left its link dead (3 of 3).

**Cause.** [The fingerprint](copied-subtitles-not-repairable.md) by which the command found that revision omitted every
encoding. [The general fix](repair-with-subtitle-reverts-latest.md) at first exempted a file whose only revision is the
latest, and so missed this case.

**Fix.** The exemption is removed: the revisions from a video file are always repaired first.

**Cost.** Such a repair exits with 1 although the links work, because its file would shift the cues of the latest revision.

**Test.** `repair_reproduces_copied_subtitles_whatever_the_export_s_options`.
