# Added tracks break chapter rentals

Found by an independent model-run test of the storefront. `/access` answered 500 to a viewer with 60 separate chapters
after a track was added.

**Cause.** A ticket's limit of 1,024 ranges was checked only at a purchase.

**Fix.** Past the limit, the ticket has one range for each track. The link's keys stay exact.

**Cost.** Such a viewer can fetch the ciphertext of the chapters in between.

**Test.** `chapters_stay_playable_when_added_tracks_exceed_the_ranges_of_a_ticket`.
