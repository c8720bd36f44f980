# A command waited for a retired archive

**Found by** an independent model-run test of the core.

**Symptom.** `edit` waited for an archive with a full disk. After its retirement beside a complete successor, the command
failed after 180 s and named no archive (2 of 2).

**Cause.** Routers refused a retired archive's pack confirmation, but waited for its catalog confirmation.

**Fix.** Both make the upload plan again.

**Cost.** None.

**Test.** `catalog_confirmation_of_a_retired_archive_makes_the_upload_plan_again`.
