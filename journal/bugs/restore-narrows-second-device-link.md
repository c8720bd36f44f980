# After a restore, a receipt's link opened only a part of the rentals

**Found by** an independent model-run test.

**Symptom.** It opened only the phone's purchase.

**Cause.** The restore had lost the phone's join.

**Fix.** The link names the buyer beside its sender, and joins both again.

**Cost.** Such a code has 33 more bytes.

**Test.** `link_joins_its_buyer_again_as_before_the_restore_until_another_address`.
