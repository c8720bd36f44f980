# Small faults of the viewers' pages

**Found by** an independent model-run test of the pages.

**Symptom.** A waiting room had no full screen. A pass's page took no email address before the purchase. A second chapter's voucher lost the focus. "Your rentals" listed the latest chapter first. An untagged track was sold as "Subtitles subtitles". A chapter's screener was never watched to its end.

**Cause.** In turn: the controls are disabled without a film; only the offers' dialog had the form; the rows are rebuilt; the longest rental came first; the label always got its suffix; a completion needed nine tenths of the whole film.

**Fix.** A seated viewer gets a button, and the pass's page the form. The focus returns to the offer's row. Rentals are sorted by their scope. A label that starts with "Subtitles" gets no suffix. A screener's completion counts its own chapters.

**Cost.** None.

**Test.** `web/tests/storefront-states.test.js`.
