# Publishing reverted another device's prices

Found by an independent model-run test of Studio.

**Symptom.** A page that was open while the command line changed prices published a description, and the old prices and
period came back.

**Cause.** Studio sent every field and offer of its form.

**Fix.** For an existing listing it sends only the draft's fields. A release or a new currency needs every price again,
so those come from a summary fetched at that moment. A price in a currency that the form did not show, or a currency for
prices that it did not show, is refused.

**Cost.** One more request for each publication.

**Test.** `web/tests/studio-concurrency.test.js`: "publishing keeps what another device changed after the tab was
opened".
