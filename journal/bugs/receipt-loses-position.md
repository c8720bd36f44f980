# A receipt's link started at 0:00

Found by an independent model-run test. A viewer watched to 6:41 and then gave an address. A player that had opened
before the mail server accepted the receipt saved no position either.

**Cause.** The storefront kept positions only once the mail was accepted, and only a playing page sent one.

**Fix.** It keeps them once a receipt is due. The address's form sends this browser's position in each rented film,
unless the storefront has a later one.

**Cost.** One more query for a paid rental without a receipt.

**Test.** `storefront.test.js`, and `position_needs_a_receipt_and_follows_merged_viewers`.
