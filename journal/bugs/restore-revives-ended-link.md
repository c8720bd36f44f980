# A restore revived the link of a mistyped address

**Found by** an independent model-run test.

**Symptom.** It played again, and that address got a new receipt, even after the corrected link had been opened.

**Cause.** The correction was only in the lost rows.

**Fix.** Opening a link with a later version repeats the correction, and deletes the stored address. So does [a marker at the routers](../receipt-links.md#a-second-record-of-a-links-end), for which a receipt and a link ask first after a restore.

**Cost.** One Raft command for each mailed link that ends. The viewer must give the address again for further receipts.

**Test.** `link_repeats_a_correction_that_a_restore_has_lost`, `marker_repeats_a_correction_that_a_restore_has_lost`, and its script with `--unopened`.
