# After a restore, a corrected address did not end a receipt's link

**Found by** an independent model-run test.

**Symptom.** The mistyped address's link played the buyer's later rentals.

**Cause.** Only links with a row were revoked, and the restore had lost that row.

**Fix.** [One rule](../receipt-links.md#which-links-have-ended): a link has ended if its sender has a later, other address.

**Cost.** The code has 8 more bytes.

**Test.** `restore_keeps_the_order_of_addresses_that_it_has_lost`, `corrected_address_ends_a_link_whatever_the_clock_shows`.
