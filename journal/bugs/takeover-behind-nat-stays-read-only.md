# A restored storefront behind a NAT stayed read-only

**Found by** an independent model-run test.

**Symptom.** Every checkout got 503 after the URL was pointed to it.

**Cause.** Only its own probe could end that state, and it could not reach its URL.

**Fix.** For a restored copy to which the URL has never led, a viewer's request for that host replaces the missing reply.

**Cost.** A former machine behind a NAT still needs a restore.

**Test.** `only_the_database_at_the_public_url_acts`.
