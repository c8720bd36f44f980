# A new cookie hid a rental that a restore was still recovering

**Found by** an independent model-run test.

**Symptom.** A buyer from 0.4.0 loaded a page before the replay of the payment, and never got the rental.

**Cause.** The earlier cookie was refused while its purchase was missing, and the new one then always won.

**Fix.** The new token is [bound to the earlier cookie](../viewer-cookie.md#a-purchase-that-a-restore-has-lost), and joins its viewer once that has the purchase.

**Cost.** One more read for each request of such a browser.

**Test.** `earlier_cookie_regains_a_purchase_that_a_restore_recovers_after_the_first_visit`.
