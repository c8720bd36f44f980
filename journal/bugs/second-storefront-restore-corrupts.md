# Second storefront restore corrupts

Found by an independent model-run test of upgrades and backups. After the second documented restore on a machine, 75 of
300 rentals played and the file was malformed.

**Cause.** `mkdir replaced` failed, so the old write-ahead log stayed and SQLite applied it to the backup.

**Fix.** The commands make a new directory with `mktemp`, tolerate a missing file, and are joined by `&&`. The test runs
the text of the manual.

**Cost.** None.

**Test.** `documented_restore_can_be_repeated_and_renews_the_tickets_of_running_rentals`.
