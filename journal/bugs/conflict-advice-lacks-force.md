# In a conflict, `/ready` advised a command that is refused

**Found by** a model-run review, and confirmed by a test on real processes.

**Symptom.** It advised `archives retire`, which fails for a running archive that is ahead of the routers.

**Cause.** The text predates that check.

**Fix.** It names the way that keeps the archive's packs, and says that `archives retire --force` gives them up.

**Cost.** None.

**Test.** `retirement::running_archive_that_is_ahead_of_the_routers_is_retired_only_by_force`.
