# Subtitles sold for other cut

Found by an independent model-run test of the clients. Subtitles of a recut were sold to a viewer whose payment for the
earlier cut was unconfirmed.

**Cause.** The check of a purchase considered no pending order.

**Fix.** Pending orders count like rentals in that check.

**Cost.** None.

**Test.** `subtitles_of_another_cut_are_refused_beside_a_pending_film`.
