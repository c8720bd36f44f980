# The upgrade's backup refused 0.4.0's PostgreSQL database

**Found by** an independent model-run test.

**Symptom.** The error advised a start, which migrates it.

**Cause.** The export needed the current schema.

**Fix.** It copies the tables of the database's own version.

**Cost.** None.

**Test.** `backup_of_the_previous_release_keeps_its_version_and_restores`.
