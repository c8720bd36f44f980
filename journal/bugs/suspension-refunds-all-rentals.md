# A member's suspension refunded all running rentals at once

**Found by** an independent model-run test of the operator's commands.

**Symptom.** With a mock of Stripe, `member remove --revoke-since` refunded and ended three rentals, so `member add` 30 s
later restored none. Viewers read that the owner had ended the delegation.

**Cause.** `GetTicketStatus` reported the reversible suspension as `Revoked`, which the storefront takes as final.

**Fix.** It reports `Suspended`, which the storefront treats like a takedown.

**Cost.** If the member never returns, a refund waits for the rental's end, or for 30 days.

**Test.** `removed_member_changes_nothing_and_rentals_continue_until_refunded`.
