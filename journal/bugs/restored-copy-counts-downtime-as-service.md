# A restored file copy from 0.2.0 counts downtime as service

**Found by** an independent model-run test of [an earlier fix](second-upgrade-refunds-played-rentals.md), which caused it.

**Symptom.** An upgraded storefront was down for 51 s of a 60 s rental, and then started on a file copy of 0.2.0's
database. No refund was due, and no lost interval was named.

**Cause.** WAL mode counted as evidence that 0.2.0 had served the database until now, but a file copy inherits that mode.

**Fix.** Each upgrade saves the database's schema cookie, uptime and latest change time in `upgrade-v1.json`. A later one
counts the time since then as service only if the database is in WAL mode and one of the three has grown. `VACUUM INTO`
increments the cookie and resets the mode, so a backup qualifies as soon as 0.2.0 has opened it. Any other database is
compensated like a restored backup.

**Cost.** A file copy that 0.2.0 has served for less than an hour, without a new order, rental or title, looks unserved.
Its rentals are compensated for that time, in the viewer's favor.

**Test.** `file_copy_from_before_the_upgrade_is_compensated_like_a_backup`. The earlier fix's test used such a copy as its
model of a return to 0.2.0. It now uses a backup in WAL mode, with the same assertions.
