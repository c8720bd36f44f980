# The former address's link for a phone's purchase played all later rentals

**Found by** an independent model-run test.

**Symptom.** It did so once the phone had opened the new receipt.

**Cause.** The first fix of `new-address-strands-second-device-rental` made the phone that link's sender, which the change of address did not reach.

**Fix.** That fix is replaced. [The rental stays with the sender](../receipt-links.md#who-keeps-a-second-devices-purchase), and the device gets a share.

**Cost.** None beyond that.

**Test.** `change_of_address_leaves_both_devices_what_the_second_has_bought_meanwhile`.
