# A second Studio page published a price that had been corrected

Found by an independent model-run test of Studio.

**Symptom.** Page A drafted 45, and page B opened. A published 4.50, then B published a description, and the price was
45.00. A discarded 0 made the film free, a stale page listed an unpublished film again, and each page erased the other's
draft.

**Cause.** Each page read the draft once and wrote it back whole. The storefront accepted any publication, and Studio's own
comparison ([publish-reverts-other-changes](publish-reverts-other-changes.md)) covered only currencies and revisions.

**Fix.** A publication names the listing version that its form showed, and the storefront compares it in the publishing
transaction. That replaces Studio's comparison. The version is a hash of the title's row, so it needs no migration, and a
restored backup cannot reuse a number for other content. `publish` repeats a refused attempt, because its options name
changes to whatever is published.

The version alone does not stop the discarded 0, or a draft that is reopened after another device's publication. So pages
update single fields in one IndexedDB transaction and announce it on a `BroadcastChannel`, and each field records the
published value that it replaces. A field whose base has changed is shown beside the form and is not sent.

**Rejected.** Loading a changed listing into the open form by itself: "Publish changes" could then list an unpublished
film between a look and a click.

**Cost.** After another device's publication, Publish must be pressed twice.

**Test.** `web/tests/studio-drafts.test.js`.

**Found later** by an independent model-run test. A draft of 5 EUR over 800 JPY, and then a publication of 900 JPY
elsewhere, outdated the price but not the currency: the form published 900 EUR. All prices and the currency now share one
base. Also, "2.000" CLP was published as 2 CLP, and is now refused like "2,000". `studio-drafts.test.js` has both cases.
