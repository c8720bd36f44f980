# A concurrent `grant` made `delete` fail

**Found by** an independent model-run test of [an earlier fix](late-deletion-ends-granted-link.md), whose regression it was.

**Symptom.** Half of the deletions beside a `grant` failed with "gained a revision", although nothing was uploaded.

**Cause.** A new link voids all earlier deletions, because a router cannot tell whether their senders still wait.

**Fix.** A command that still runs looks the title up again, and repeats the deletion if its revisions are unchanged. The
error names links and publications too.

**Test.** `deletion_succeeds_beside_new_links`, which depends on a race to fail.
