# A changed price in an imported row put a private revision on sale

**Found by** an independent model-run test.

**Symptom.** A rough cut of 10 s replaced the row's film of 6 s in the storefront.

**Cause.** `import` always published with `--latest`.

**Fix.** [The record of each row](../import-records.md) names the revision that `import` saved, and the publication refuses any other.

**Cost.** Changed subtitles fail their row while the latest revision is private.

**Test.** `changed_row_keeps_subtitle_edits_and_private_revisions`.
