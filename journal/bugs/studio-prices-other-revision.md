# Studio priced the chapters of another cut

Found by an independent model-run test of Studio.

**Symptom.** After a recut that was not on sale, a price of 0 beside "1. Trailer" made "1. Feature" of the earlier cut
free.

**Cause.** The form lists the latest revision's chapters, and the storefront applies their numbers to the revision on
sale. With a release, Studio also repeated the earlier cut's prices by number.

**Fix.** A chapter's price is refused unless the form's revision is on sale or goes on sale with it. A release repeats
no chapter price, so the storefront asks for them after a recut. A draft loses its chapter prices when the chapters
change.

**Cost.** Studio does not know the chapters on sale, so after any unreleased edit a chapter's price needs a release or
`publish --offer`. Until the release, the form shows the prices on sale beside the latest chapters.

**Test.** `web/tests/studio-concurrency.test.js`: "a chapter's price applies only to the cut that the form shows".
