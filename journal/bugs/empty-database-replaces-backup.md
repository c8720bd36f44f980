# Empty database replaces backup

Found by an independent model-run test of upgrades and backups. The hourly backup replaced a good file of 176,128 bytes
with 4,096 that had no table, and reported success.

**Cause.** SQLite treats an empty file as an empty database, which passes `integrity_check`.

**Fix.** `storefront-backup` requires the `identity` row, and refuses to replace a backup with another key.

**Cost.** An operator who starts a new storefront on purpose must move the old backups away.

**Test.** `backup_is_replaced_neither_by_an_empty_database_nor_by_another_storefront`.
