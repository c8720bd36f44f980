# `edit` printed "Saved" for a revision that a restore had dropped

**Found by** an independent model-run test.

**Symptom.** A command without new packs waited for an offline archive while the routers were restored. It succeeded,
and its link named no title.

**Cause.** `ConfirmCatalog` named no record, so the restored routers confirmed that the archive had their own log.

**Fix.** The request names a `CatalogRecord`: a revision, a link with its note, or a membership. Routers look it up
after the read barrier. An upload that gets `RecordMissing` commits again, and `grant` and `join` fail. `undelete` no
longer says that a title is in the catalog after a restore has undone that.

**Cost.** A change of the owners' protocol.

**Test.** `edit_that_a_restore_drops_while_it_waits_for_the_archive_is_saved_again` and
`archive_confirms_only_the_records_that_the_catalog_has`.
