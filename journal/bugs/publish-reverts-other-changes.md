# Publishing reverted another device's prices

Found by an independent model-run test of Studio.

**Symptom.** A page that was open while the command line changed prices published a description, and the old prices and
period came back.

**Cause.** Studio sent every field and offer of its form.

**Fix.** For an existing listing it sends only the draft's fields. The comparison with a second summary, which
refused prices in another currency, has been replaced by [listing versions](stale-draft-publishes-old-price.md).

**Test.** `web/tests/studio-concurrency.test.js`: "publishing keeps what another device changed after the tab was
opened".
