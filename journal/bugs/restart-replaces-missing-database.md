# Restart replaces missing database

Found by an independent model-run test of the storefront. With its database missing, a restarted storefront made a new
one under a new key and reported `ok`.

**Cause.** `Database::open` always created the file.

**Fix.** Only a directory without earlier state gets a database; the file `database-created` marks the others. A missing
file gives 503 until it returns, and an empty one is refused. A wholly empty mount point still looks like a first start;
the backup then refuses its key.

**Cost.** None.

**Test.** `restart_creates_no_database_in_place_of_a_missing_or_empty_one`.
