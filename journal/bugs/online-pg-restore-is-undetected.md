# `pg_restore` beside a running storefront was no restore

**Found by** an independent model-run test.

**Symptom.** The instance continued on the old data, and overwrote its heartbeat file.

**Cause.** Only new connections compared the database with that file.

**Fix.** Each transaction reads its table's OID, and each heartbeat compares the file first.

**Cost.** One column in each transaction's first query, and one read every 3 s.

**Test.** `new_timeline_or_new_tables_are_a_restore_for_any_instance`.
