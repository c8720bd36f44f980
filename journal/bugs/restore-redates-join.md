# A join that a link repeated after a restore was dated too late

**Found by** an independent model-run test.

**Symptom.** The next address took the phone's rental from the laptop, and cut off a phone of the private link.

**Cause.** The join was recorded as a receipt's, at the present time.

**Fix.** It counts as older than all rentals, and the link says of which kind it was.

**Cost.** One more byte in such a code.

**Test.** `link_joins_its_buyer_again_as_before_the_restore_until_another_address`.
