# Two partial archives confirmed an upload

**Found by** an independent model-run test of open leads.

**Symptom.** `is_archived` was true with 49 and 25 of 71 packs on two archives.

**Cause.** Each pack, and the catalog, was confirmed by any enrolled archive.

**Fix.** `Holders::Archive` and `ConfirmCatalog` name an archive. The uploader keeps one queue per archive, and
continues when one queue is complete.

**Cost.** Every archive signs for the packs that it has until the first is complete. An archive that enrolls during the
wait counts only for the next run.

**Test.** `receipts::two_archives_that_each_sign_for_a_part_do_not_confirm_an_upload`.
