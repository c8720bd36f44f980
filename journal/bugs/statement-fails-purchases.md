# Statement fails purchases

Found by an independent model-run test of the storefront. `statement` made concurrent purchases fail with "database is
locked", and migrated the database of a running 0.1.0 storefront.

**Cause.** It opened the file like the server, with a write lock and all migrations.

**Fix.** It opens the file read-only, and refuses an earlier schema.

**Cost.** After an upgrade, the storefront must have started once.

**Test.** `statement_neither_migrates_the_database_nor_waits_for_a_writer`.
