# A purchase was partly English

Found by an independent model-run test. In Portuguese, the payment page and receipts said "(Whole film)" and "(French
subtitles)", and the page for a missing address was English.

**Cause.** Only the pages' scripts translated the labels that the storefront generates.

**Fix.** `language.rs` has all texts that the storefront writes for viewers. A receipt uses its address's language, and the
others `Accept-Language`. Letting the page send its label was rejected, because any link could then describe an order.

**Cost.** In a translated label, a subtitle's language is its tag, as in "Legendas: FR". Errors with technical details stay English.

**Test.** The tests of `language.rs`, `receipt_names_its_purchases_in_its_language`, `payment.test.js` and `languages.test.js`.
