# upload-ignores-new-archive

**Found by** an independent model-run test of the core.

**Symptom.** The cluster's first archive enrolled while an upload sent its packs. The upload reported "Saved" when that archive
had none of them, and the title was lost with the tabs.

**Cause.** An attempt read the enrolled archives once, at its start. An outdated list that names an archive is noticed, because
routers refuse requests for a retired one, but an empty list caused no request.

**Fix.** The commit's response says whether an archive is enrolled. A repair that knows no archive has no commit, so it looks the
title up again. If an archive is enrolled by then, another attempt confirms the revision with it. Uploads, edits, `undelete` and
Studio share this code.

**Cost.** One field in wire version 3. Without an archive, one more lookup per repeated upload.

**Test.** `first_archive_that_enrolls_during_an_upload_confirms_it` in `crates/dev/sim/tests/upload/receipts.rs`.
