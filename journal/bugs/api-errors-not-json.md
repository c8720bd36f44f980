# Api errors not json

Found by an independent model-run test of the storefront. 8 of 8 errors from the HTTP framework were plain text or
empty.

**Cause.** Only the handlers' errors were converted.

**Fix.** One layer converts every other error under `/api/`.

**Cost.** None.

**Test.** `sells_no_title_whose_packs_are_lost_and_reports_every_error_as_json`.
