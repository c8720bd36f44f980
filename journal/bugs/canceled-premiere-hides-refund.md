# No page told a ticket's holder of its refund

**Found by** an independent model-run test of the pages.

**Symptom.** After a cancellation the pages said that the ticket had ended, and that started rentals run to their end. The calendar file was gone.

**Cause.** A rental's description had nothing about its payment. The notice for a due refund disappears as soon as Stripe has sent it.

**Fix.** Each ended rental says whether its payment is due or refunded, or its voucher valid again. A general sentence was rejected, because it is false for a ticket that the owner had revoked before. The sentence on started rentals appears only to a viewer who has one, and the calendar's event is canceled.

**Cost.** Up to three more queries for each rental that is not active.

**Test.** `web/tests/storefront-states.test.js`.
