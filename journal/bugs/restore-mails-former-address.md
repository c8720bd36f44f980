# A restore mailed an address that had been corrected

**Found by** an independent model-run test of a fix.

**Symptom.** The backup lay between the mistyped address and the payment.

**Cause.** Markers were applied only to senders that the backup had.

**Fix.** A receipt looks for its sender's marker first, as a link does.

**Test.** `restore_mails_no_former_address_that_the_backup_has_from_before_the_purchase`, and its script.
