# Renamed chapters count as recut

Found by an independent model-run test of the clients. After chapter titles were renumbered, a viewer with a running
rental of the film paid for it again.

**Cause.** The comparison of titles that detects reordered chapters was applied to rentals of the whole film too.

**Fix.** A film's rental depends only on the cut's fingerprint. A chapter's rental depends on its content;
see `swapped-chapters-move-rental.md`.

**Cost.** None.

**Test.** `film_rental_follows_renumbered_chapter_titles`.
