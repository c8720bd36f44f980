# A return to 0.2.0 hides a lost payment

**Found by** an independent model-run test of [an earlier fix](second-upgrade-refunds-played-rentals.md), which caused it.

**Symptom.** After an upgrade, a payment for a deleted title was due a refund. After a return to 0.2.0 with the earlier
backup and another upgrade, `rentals` listed neither the refund nor a lost interval.

**Cause.** The second upgrade looked for lost changes in the heartbeat files. Those have only rentals, and nothing that
follows the last heartbeat.

**Fix.** The first transaction that changes an order, refund, rental, listing, voucher or viewer alias creates the file
`database-changed` before it commits. Temporary triggers detect it. Every database of an earlier schema lacks that change,
so the file is never deleted, and a second upgrade names an interval if it exists. It also does if the database lacks a
rental that the first upgrade saw.

**Cost.** One empty file, and one more query in each transaction until it exists. A [later fix](rollback-hides-payment-before-upgrade.md)
replaced this detection.

**Test.** `second_upgrade_names_lost_changes_that_affect_no_rental_and_follow_the_last_heartbeat`.
