# A mistyped address got all of the viewer's later rentals

**Found by** an independent model-run test.

**Symptom.** The other mailbox played a film that was rented afterwards, and locked the buyer out by the limit of devices.

**Cause.** A receipt's link was a permanent alias of the viewer.

**Fix.** Another address [ends the earlier links](../receipt-links.md) and all access through them, and gets the receipt again.

**Cost.** A viewer who changes to another address of their own must open the new link on the devices that used the old one. Links that 0.4.0 has sent cannot be ended.

**Test.** `corrected_address_ends_the_earlier_link_and_all_access_through_it`.
