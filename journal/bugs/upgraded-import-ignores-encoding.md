# A corrected encoding was ignored for the rows that 0.4.0 had imported

**Found by** an independent model-run test.

**Symptom.** After the upgrade, `import` with the right `--subtitle-encoding` exited with 0, and left files and streams garbled. A lost film whose UTF-8 file 0.4.0 had misread could not be repaired.

**Cause.** 0.4.0 recorded no encoding, in its progress file or in the revision. The conversion recorded the newly decoded text as saved.

**Fix.** When a language's named encoding is new to a row, the cues on sale are compared with those that the row now yields. A track that differs is saved again, unless it also differs from what the import saved: then its owner has edited it. A repair of such a revision reads its files as 0.4.0 did.

Comparing fingerprints was rejected. They cover every language's encoding, so naming one for a new row would have replaced the owner's edits in all earlier rows.

**Cost.** Once for each such row: a download of its subtitles in the named languages, and a scan of the film if it has such a stream. Not measured.

**Test.** `subtitles_that_an_earlier_release_misread_are_corrected_unless_edited`.
