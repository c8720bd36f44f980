# A new subtitle file in a row reverted the owner's subtitle edits

**Found by** an independent model-run test.

**Symptom.** A corrected French track and a removed German one were on sale as first imported.

**Cause.** All of the row's files were passed to a new upload.

**Fix.** [The record of each row](../import-records.md) has the hash of each file's text. Only changed files are applied, as an edit.

**Cost.** None. The video is no longer packaged for it.

**Test.** `changed_row_keeps_subtitle_edits_and_private_revisions`.
