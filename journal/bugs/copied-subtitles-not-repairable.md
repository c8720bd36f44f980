# Subtitles that an export had copied could not be repaired

**Found by** an independent model-run test of the fixes to revisions.

**Symptom.** An export with other keyframes and another audio lead copied the saved subtitles. After the loss of all packs,
the same command with `--subtitle` succeeded, but healed nothing, and the revision's links stayed dead.

**Cause.** The copied cues had been shifted by the earlier file's audio lead. The command with `--subtitle` has
another source fingerprint, so it repaired nothing, and only saved a revision whose cues were shifted by the export's lead.

**Fix.** The origin records the lead of each kept subtitle track where it differs, and a repair uses it. That alone did
not help, because no repair ran. A command that names such a track of the latest revision now first repairs the revisions
of the same command without it, and then adds the file, which removes the record. Shifting the copy instead would move it
against the picture, and would not reproduce a cue that the first shift had clipped at 0.

**Cost.** One more field in the origin of metadata version 2, which is unreleased.

**Test.** `repair_reproduces_subtitles_that_an_export_with_another_audio_lead_copied` in
`crates/apps/cli/tests/revisions.rs`.
