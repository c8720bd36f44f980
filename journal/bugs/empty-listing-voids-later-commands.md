# After one empty listing, a restore discarded an archive's later commands

**Found by** an independent model-run test.

**Symptom.** A bucket answered a listing with status 200 and an error document. The archive confirmed an upload and a
revocation, which the next restore lacked.

**Cause.** The document parsed as an empty page, so the next snapshot got the number 0 and sorted before the older one.

**Fix.** A listing counts only if it has `identity`, which sorts after every catalog file.

**Cost.** None. The listing replaces a HEAD request.

**Test.** `refuses_a_listing_without_the_identity_or_the_last_confirmed_file`.
