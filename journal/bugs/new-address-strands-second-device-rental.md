# A change of address left a second device's rental without any link

**Found by** an independent model-run test.

**Symptom.** After a change on the laptop, a film that was paid for on the phone existed only in the phone's cookie.

**Cause.** The phone took its purchase along, and its receipt's link had ended.

**Fix.** [The rental stays with the sender](../receipt-links.md#who-keeps-a-second-devices-purchase), and the device gets a share.

**Cost.** One more read for each list of a viewer's rentals, in the same round trip.

**Test.** `change_of_address_leaves_both_devices_what_the_second_has_bought_meanwhile`.
