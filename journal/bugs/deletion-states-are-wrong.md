# Studio misdescribed a deletion

**Found by** an independent model-run test, in Chromium.

**Symptom.** After `undelete`, a co-producer's dead screener was listed as live. A film that was deleted elsewhere said that the routers were
not answering. Deleting a film did not mention its premiere's free tickets.

**Cause.** A screener's state came only from its revocations. Every error of the health poll meant "Unknown". The dialog preceded the request for the listing.

**Fix.** The storefront reports whether a screener's revision is deliverable, and Studio and `co-producer list` say "does not play". The routers'
"not in the catalog" is shown as "Deleted". The dialog names the premiere and its ticket count.

**Cost.** A deletion sends one more request to the storefront.

**Test.** `screener_of_a_deleted_title_is_not_deliverable_after_its_restoration`, and two tests of `web/tests/studio-states.test.js`.
