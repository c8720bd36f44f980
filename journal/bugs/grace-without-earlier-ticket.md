# Grace without earlier ticket

Found by an independent model-run test of the storefront. A free offer's ticket reopened an expired film for the grace
period.

**Cause.** The shared ticket ID was the proof of an earlier link.

**Fix.** `ticket` is a MAC over the cookie's viewer, the title, the newest rental and the earliest expiry that the link
covered.

**Cost.** `ticket` is not a ticket ID. A page that is in its grace period across the upgrade gets no new link.

**Test.** `grace_period_needs_a_link_from_before_the_expiry_and_survives_a_revocation`.
