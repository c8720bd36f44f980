# A deletion that was not yet enforced could not be repeated

**Found by** a model-run review, and confirmed by a test on real processes.

**Symptom.** After "committed, not yet enforced", or a result with skipped routers, a repeat of `delete` or `catalog delete`
failed with "not in the catalog". It said nothing about the routers that might still deliver.

**Cause.** Both commands, and Studio, first read the live title's version.

**Fix.** For a missing title they send the deletion with a version that no upload has, and so wait for the routers again. A
router accepts that only from a former owner, or from the operator if no undeletion is possible. A mistyped ID is still
refused, and so is `catalog delete` of a title that its owner can restore.

**Cost.** A second `delete` succeeds, and takes a log entry.

**Test.** `deleted_titles::repeated_deletion_reports_which_routers_enforce_it`.
