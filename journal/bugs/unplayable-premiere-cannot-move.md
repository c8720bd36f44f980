# A premiere whose data was unreadable could be neither moved nor canceled

**Found by** an independent model-run test.

**Symptom.** With the film's tabs closed, both commands said "after `undelete`, pass --latest".

**Cause.** Both are publications, which refused any denial.

**Fix.** A publication that changes only the showing needs only its owner, and leaves the listing and the loss as they are.

**Cost.** None.

**Test.** `premiere_without_its_data_moves_and_is_canceled_and_stays_unavailable`.
