# After a restore, `import` took copied subtitles for the owner's edit

**Found by** an independent model-run test of a fix that was never released.

**Symptom.** After the owner had repeated an export with other keyframes, `import` never applied its lost correction.

**Cause.** It compared chunks, which such an export changes.

**Fix.** It compares the cues.

**Cost.** Two downloads of that track after a restore.

**Test.** The script `import-skips-lost-correction`.
