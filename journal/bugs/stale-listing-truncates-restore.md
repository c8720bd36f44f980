# A restore from a bucket with delayed listings dropped confirmed commands

**Found by** an independent model-run test.

**Symptom.** The archive restarted within the delay, and the restore ended without its last files.

**Cause.** The archive took its position from one listing.

**Fix.** The node records the name of its last file outside the store, before the poll that confirms it. If a listing
omits that name and HEAD finds it, the node lists again, and says so at `/health`. A file that is really gone is handled
as before. A listing with a gap is also repeated after a failed poll.

**Cost.** One HEAD request if the name is not listed.

**Limit.** A node that starts on another machine within the delay has no record, which needed
[another fix](stale-listing-after-move.md).

**Test.** `refuses_a_listing_without_the_identity_or_the_last_confirmed_file`.
