# An outage was shown as the end of a rental

**Found by** an independent model-run test of the pages.

**Symptom.** While a film was taken down or lost, "Your rentals" said "Ended, because it is no longer available", although the rental returns with its lost time.

**Cause.** One state stood for both an outage and a deletion. A first fix gave that state to rentals that had expired during the outage, and tested only the store, so the page still said "Ended".

**Fix.** A rental says whether it is interrupted: unavailable, not deleted, and without a refund. Pages then promise the lost time. "Your rentals" checks again while it is shown.

**Cost.** A visible catalog with rentals sends one request every 30 to 60 s.

**Test.** `web/tests/storefront-states.test.js`, which also reads the owed time after the outage.
