# `import` reported a film as published that the storefront refused

**Found by** an independent model-run test.

**Symptom.** After `undelete`, or a restore that had lost only the revision with a corrected subtitle file, `import` exited with 0 while the film's page answered 410. The correction was never saved again.

**Cause.** An unchanged row was not compared with the title's revisions or with the storefront's denial.

**Fix.** A row fails if its revision on sale is not the title's, or the storefront refuses it. The record names the revision of each subtitle file, and forgets a file whose revision a restore has lost. The remaining revision is not released automatically, because it may be a private cut.

**Cost.** None.

**Test.** `import_after_a_lossy_restore_releases_only_its_own_revision`.
