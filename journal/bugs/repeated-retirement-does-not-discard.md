# Retiring a retired archive again does not discard its log

**Found by** an independent model-run test of recent changes.

**Symptom.** After a rollback, `archives retire --force` of the stopped archive succeeded, and its start still caused a
conflict (2 of 2). One more retirement ends it.

**Cause.** A regression of [the detection of readmissions](rollback-to-retirement-serves-revoked-link.md): the second
command keeps the record that the first had discarded nothing.

**Attempt.** Removing that record (d38ddf37) was undone. Routers that were rolled back to a time after a needless second
retirement then served a revoked link (2 of 2), which is worse than an outage that names its cause.

**Fix.** With [one comparison](../catalog-recovery.md), `--force` commits an exclusion, which gives up the commands that are older than itself.
A plain retirement gives up none, so a needless second one hides nothing.

**Test.** `forced_retirement_of_a_stopped_and_retired_archive_gives_up_its_log`.
