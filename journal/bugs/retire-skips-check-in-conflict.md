# `archives retire` skipped its check for an archive that was ahead of the routers

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The manual's way to discard an archive's commands also gave up the only copy of a title, without `--force` (3
of 3).

**Cause.** In a conflict, routers refuse all sessions. The command took the missing pack list for no sole copy.

**Fix.** A running archive without a pack list needs `--force` in a conflict too. The error and the manual name the remedy
that keeps its packs, which is to move its `catalog-*` files away.

**Cost.** Without `--force`, that retirement fails after 20 s.

**Test.** `retirement::running_archive_that_is_ahead_of_the_routers_is_retired_only_by_force`.
