# Refund booked in delivery month

Found by an independent model-run test of the other tests' leads. A refund of 23:50 on the last day of a month counted
in the next month.

**Cause.** The time of the event's delivery was booked.

**Fix.** Stripe's refunds count at their `created`, and payments at that of their event. Other providers' events have no
time.

**Cost.** See `late-event-changes-statement.md`.

**Test.** `statement_books_each_refund_once_in_its_own_month_and_keeps_names_as_text`.
