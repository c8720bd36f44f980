# Full disk stops viewers

Found by an independent model-run test of the storefront. On a full disk, a title that had returned gave 503, and a
restarted storefront exited.

**Cause.** A check failed if it could not be stored, and SQLite could not extend its shared index.

**Fix.** An unsaved answer is served from memory, and the next check repeats the write. If a shared connection cannot be
opened, each transaction uses an exclusive one, which needs no index file.

**Cost.** Requests are slower in that state.

**Test.** `lifts_a_takedown_while_its_database_refuses_writes`.
