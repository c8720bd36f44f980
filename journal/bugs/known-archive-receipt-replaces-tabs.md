# A repeated upload was "saved" with no replica on any tab

**Found by** an independent model-run check of recorded histories.

**Symptom.** After all tabs had been replaced, a repeated upload succeeded at once on the archive's receipts.

**Cause.** Every pack that an earlier revision had saved was confirmed with `TabsOrArchive`, although the command had
its bytes.

**Fix.** The result's packs need three tabs. Only packs whose chunks all belong to inherited tracks may rest on an
archive. Saved packs join the lease before their receipts, so that routers do not evict them before the result.

**Cost.** A revision of an evicted film puts its unchanged packs on tabs again, and fails if they have no space.

**Test.** `receipts::repeated_upload_puts_an_archived_title_on_three_tabs`.
