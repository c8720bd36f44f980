# Short denial ends first rental

Found by an independent model-run test of the clients. A takedown of 25 s right after a title's first sale revoked and
refunded a rental of 48 hours.

**Cause.** The refund's delay of 30 days counted from the last recorded check, and checks are recorded only while there
are rentals.

**Fix.** The delay starts no earlier than the rental.

**Cost.** None.

**Test.** `refund_delay_starts_no_earlier_than_the_rental`.
