# A change of address left a second device's rental without any link

**Found by** an independent model-run test.

**Symptom.** After a change on the laptop, a film that was paid for on the phone existed only in the phone's cookie.

**Cause.** The phone took its purchase along, but the receipt's link belonged to the laptop, and had ended.

**Fix.** [One rule](../receipt-links.md#which-links-have-ended): the receipt of such a purchase has that browser as its sender.

**Cost.** Purchases of two such browsers no longer share one receipt.

**Test.** `receipt_for_a_second_device_opens_its_purchase_after_a_change_of_address`.
