# Takedown across upgrade uncompensated

Found by an independent model-run test of upgrades and backups. Rentals of a title that was unavailable at the upgrade
from 0.1.0 got neither an extension nor a refund.

**Cause.** Migration 2 left `denied_at` empty.

**Fix.** Migration 4 sets it to its own time, and marks the payments of the running rentals.

**Cost.** The time lost before the migration is unknown, and is not repaid.

**Test.** `migration_repairs_orphaned_purchases_and_a_denial_without_a_start`.
