# Migrating PostgreSQL in place

**Problem.** 0.4.0 created schema version 7 in PostgreSQL and refused any other, so no later release could add a column. Several instances may start at
once, and one of the previous release may still be running.

| Option | Result |
| --- | --- |
| Back up to SQLite, migrate that, and restore | Needs no new code, but is a restore, with a lost interval and a manual step. |
| Migrate only while no other instance is connected | Simple, but one paused process of the old release blocks the upgrade, and instances that start together must not count each other. |
| **Migrate under a lock, and stop the old instances** | Chosen. |

Each new connection compares the version. If it is behind, one transaction takes an advisory lock, reads the version again, waits for running transactions, and
applies the numbered files of `migrations/postgres`. Their array has the length that SQLite's implies, so a missing counterpart does not compile.

Each transaction reads the version with its snapshot, so an instance refuses a later release's tables at once. 0.4.0 checks only when it connects. Migration 8 therefore renames
the column `catalog_tag`, which 0.4.0 reads in every transaction: it fails, reconnects, and then reports the version.

A restore migrates the target within its own transaction. A backup or a statement changes nothing, and asks for a start of the storefront first.

The test starts six instances together on a database of version 7. The time for a large database was not measured; migration 8 rewrites only the receipts' addresses and copies the aliases.
