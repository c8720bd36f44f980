# One lost pack blocked the rentals that did not need it

**Found by** a review of the code, and reproduced on real processes.

**Symptom.** Only a subtitle's pack was lost. The film rental's link still played, but `/access` answered 410, and the
payment was due a refund.

**Cause.** Routers reported one state for all packs of a revision, and the storefront kept one denial for each revision.

**Fix.** `GetTicketStatus` returns the unreadable segments, and the storefront keeps a loss for each scope that needs one.
A rental loses time while its scope or its revision has a loss, and overlaps count once. Other offers are sold, and other
rentals play. A title is hidden only if none of its film and chapter offers is left.

The first version of this fix left the price of a lost offer in the catalog's `lowest_price`, as a review of the code
found. The catalog now omits lost offers (`catalog_price_excludes_offers_whose_data_is_lost`).

**Cost.** A new response in wire version 3. Subtitles are rented for the whole film, so they are unavailable and
compensated while any chapter is, also for a viewer who has rented only another chapter. `publish` still refuses a
revision with an unreadable pack.

**Test.** `lost_subtitle_pack_blocks_only_the_subtitles` on real processes;
`lost_segment_blocks_and_compensates_only_the_rentals_that_need_it`,
`loss_of_a_scope_overlaps_outages_and_denials_without_counting_twice`, `payment_for_a_lost_scope_starts_no_rental`, and
`restore_keeps_each_rentals_compensation_and_partial_losses_conserve_payments`.
