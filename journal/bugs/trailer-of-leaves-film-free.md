# A film stayed free after it had ceased to be a trailer

**Found by** an independent model-run test of the pages, in Chromium.

**Symptom.** A film that sold only chapters was published as a trailer, and then as a film again.

**Cause.** Being a trailer added a free offer that nothing removed.

**Fix.** That offer ends with the trailer, unless the publication names the film's price. Studio's form clears the field.

**Cost.** `--trailer-of none` needs an `--offer` if no other remains.

**Test.** `film_that_ceases_to_be_a_trailer_is_free_only_if_its_owner_says_so`, `festival.test.js`.
