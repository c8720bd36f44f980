# A restart after a full disk refunded rentals that had played

**Found by** an independent model-run test of the storefront.

**Symptom.** A rental played to its end while the disk was full, and a restart of 0.3 s made its payment due for a
refund.

**Cause.** The database refused the heartbeats, so the period looked like downtime.

**Fix.** The heartbeat is also written to a file in place, which needs no new block, and a start without downtime writes
nothing.

**Cost.** A read-only volume or a full copy-on-write file system can refuse that write too. The period then counts as
downtime after a restart, as does the rest of a full-disk period after a real outage in it.

**Test.** `heartbeat_that_the_database_refused_is_no_downtime`.
