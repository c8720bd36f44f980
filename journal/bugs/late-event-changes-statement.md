# A late Stripe event changed a past statement

**Found by** a review of the code.

**Symptom.** A statement that was printed after the month's end could change later, and no later month had the
difference.

**Cause.** Nothing showed that a month was complete. A payment that reconciliation found was booked at that time, and
its late event then moved it back. A refund was booked only at its success, but in the month of its creation.

**Fix.** `statement` refuses an ended month until a reconciliation has started after its end. A payment without an event
is booked at its submission, or at the previous reconciliation if that is later. For pending refunds, see
`pending-refund-counted.md`.

**Cost.** One more request for each payment whose event is missing. While Stripe is unreachable, or the storefront has
been stopped since before the month's end, that month has no statement. A bank debit without an event can be booked
before its success, by at most the time since the last reconciliation. Another provider's payments that are sent again
after a restore still count at their arrival.

**Test.** `statement_of_an_ended_month_waits_for_a_reconciliation`, "a late event or the success of a pending refund
changes no past month".
