# Unnoticed unavailability

Found by an independent model-run test of the storefront. 14 or 15 of 30 rentals that lost over 15 of their 20 s were
due no refund.

**Cause.** A denial counted from the check that noticed it.

**Fix.** It counts from the last successful check, and a title is checked when one of its paid rentals ends, so a rental
that played to its end is not refunded.

**Cost.** One write for each check of a title with rentals. Errors favor the viewer, by up to one round of checks or the
storefront's downtime.

**Test.** `denial_counts_from_the_last_successful_check`.
