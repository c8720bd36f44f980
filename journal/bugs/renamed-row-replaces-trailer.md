# A corrected name brought a row's earlier trailer back

**Found by** an independent model-run test.

**Symptom.** After `publish --trailer-of` had given an imported film another trailer, a change of the row's `name` showed the first one again.

**Cause.** The page showed the trailer whose listing had changed last, by whole seconds, and `import` renames a row's trailer.

**Fix.** Trailers have a sequence number, which only `--trailer-of` and a publication after `unpublish` advance. The migration keeps the present order. Skipping the rename in `import` would have left the same result for `publish --name` and for Studio.

**Cost.** One column.

**Test.** `film_shows_the_trailer_that_was_given_to_it_last`.
