# Paid subtitles outlive their cut

Found by an independent model-run test of the clients. After a recut and `undelete`, the film's rental ended with a
refund, and the paid subtitles were kept without a film.

**Cause.** Subtitle rentals moved across a recut.

**Fix.** No rental moves to another cut, so both end together.

**Cost.** None.

**Test.** `paid_subtitles_end_with_the_film_of_their_cut`.
