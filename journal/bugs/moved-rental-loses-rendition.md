# Moved rental loses rendition

Found by an independent model-run test of the storefront. A rental moved to a revision without `video:240p`.

**Cause.** Only audio tracks were compared.

**Fix.** Every granted track is compared, video by its pixel count too.

**Cost.** Such rentals stay on their revision.

**Test.** `each_rental_keeps_the_tracks_that_were_on_sale`.
