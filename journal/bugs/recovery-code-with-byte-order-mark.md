# A recovery code with a byte order mark was refused

**Found by** a model-run test, as a lead that the test below confirmed.

**Symptom.** `keygen --restore` called a correct code malformed if an editor had saved it with a UTF-8 byte order mark.

**Cause.** The decoder ignored only ASCII white space and hyphens.

**Fix.** `from_recovery_code` skips a leading byte order mark.

**Cost.** None.

**Test.** `text::recovery_code_tolerates_transcription_and_detects_every_wrong_character`.
