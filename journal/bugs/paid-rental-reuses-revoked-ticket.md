# Paid rental reuses revoked ticket

Found by an independent model-run test of the storefront. A viewer paid for a rental whose link failed with "revoked",
after `revoke --link` or a restore.

**Cause.** All of a viewer's rentals of a title shared one ticket ID for ever.

**Fix.** Each rental has its own ID, and a link uses that of its newest rental. Ending a rental revokes its ID and those
of newer rentals. A backup carries its time, so the first start after a restore renews the IDs of running rentals.

**Cost.** A refund revokes one ticket for each newer rental of that viewer and title. A rental that was revoked in the
lost interval plays again until the command is repeated.

**Test.** `new_rental_gets_a_ticket_that_no_earlier_link_had`.
