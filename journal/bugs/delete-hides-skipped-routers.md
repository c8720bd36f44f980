# delete-hides-skipped-routers

**Found by** an independent model-run test of the core.

**Symptom.** After a failover, `delete` reported no skipped router, although one that was cut off still delivered the title.

**Cause.** The catalog rejected the repeated request with `TitleNotFound`. The leader waited for the other routers, but returned
only the rejection, which clients took for a success without skipped routers.

**Fix.** The leader answers a deletion that finds no title with the result of that wait. The command line and Studio no longer
take a rejection for a success. No other withdrawal did so.

**Cost.** None.

**Test.** `repeated_deletion_names_the_skipped_router` in `crates/apps/router/tests/replication.rs`.
