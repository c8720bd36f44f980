# A restored dump of 0.4.0 could not be migrated

**Found by** an independent model-run test.

**Symptom.** Every request got 503 without a cause.

**Cause.** `pg_restore --clean` leaves the tables that its dump lacks.

**Fix.** If all of a migration's tables exist, they are dropped, and the start counts as a restore. Any other failure names its cause.

**Cost.** None.

**Test.** `dump_of_the_previous_release_migrates_beside_the_tables_that_its_restore_has_left`.
