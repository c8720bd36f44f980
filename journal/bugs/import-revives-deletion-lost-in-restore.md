# An import sold a film again whose deletion a restore had lost

**Found by** an independent model-run test.

**Symptom.** A restore of the catalog lost both the upload and its deletion on another computer.

**Cause.** Only the importing computer's own records were asked.

**Fix.** The storefront remembers that the routers have called the revision on sale deleted, until they deliver it again. It learns that at the title's next check, so a restore before then still loses it.

**Cost.** One column.

**Test.** `storefront_remembers_a_deletion_that_the_routers_have_lost`, and its script.
