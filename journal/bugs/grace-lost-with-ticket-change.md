# Grace lost with ticket change

Found by an independent model-run test of the storefront. A viewer in the grace period lost the film when another rental
was refunded or a private link was opened.

**Cause.** Both replaced the ticket ID that was the proof of an earlier link.

**Fix.** The proof is independent of ticket IDs; see `grace-without-earlier-ticket.md`.

**Cost.** None beyond that.

**Test.** `grace_period_needs_a_link_from_before_the_expiry_and_survives_a_revocation`.
