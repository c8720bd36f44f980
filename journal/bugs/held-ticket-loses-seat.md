# A new checkout took the seat of a held ticket

**Found by** an independent model-run test of the [new refund rule](../refund-evidence.md), before its release.

**Symptom.** When a lost premiere was scheduled again, checkouts in the next 10 s took its seats, and confirmed tickets were
refunded.

**Cause.** Held payments have no seat, and only a periodic job retries them.

**Fix.** A showing with a limit sells nothing while one of its title's held payments awaits its retry.

**Cost.** One more read for each sale of a limited showing, and 503 for up to 10 s after such a publication.

**Test.** `held_ticket_is_retried_before_a_new_buyer_takes_its_seat`.
