# refill-limit-exceeded

**Found by** an independent model-run test of storage.

**Symptom.** Repair read 135 MB from an archive with `--daily-refill-gb 0.01`.

**Cause.** The archive only advertised a spent budget. It never refused the copies that had started, or the reads of a reconstruction.

**Fix.** The archive charges a whole pack at its first repair read, and refuses repair reads that are not paid for once the budget is
spent. A copy that was charged can therefore finish, and the excess is under one pack.

**Cost.** Copies that were ordered before the routers learned of the spent budget fail once. A pack that is read in part counts whole.

**Tests.** `concurrent_copies_exceed_the_budget_by_less_than_one_pack` in `holder-core`, and with real processes
`repair_stops_at_the_daily_refill_limit_and_viewers_do_not` in `crates/apps/cli/tests/archive.rs`.
