# Repair from a bucket starved seeks

**Found by** an independent model-run test of storage, with a mock bucket.

**Symptom.** Empty tabs were refilled from an archive that read its bucket at 30 Mbit/s. 10 to 14 of 16 seeks failed or took over 2 s.

**Cause.** Priorities applied only to the archive's send queue. Every read of repair started its GET at once, so a seek got one TCP flow's
share among dozens, or joined a repair's request and waited for the blocks before its own.

**Fix.** Repair's GETs wait in a queue (`repair_gate.rs`). Beyond two of them, repair has only as many bytes in flight as it received in the
last half hedge delay, and while another read is older than that, it has one GET. Other reads join no request of repair. Time in the queue
does not count against a record.

| One run each, on a loaded machine | Before | After |
|---|---|---|
| Seeks over 2 s, of 16, at 30 Mbit/s | 10 (worst 16.8 s) | 0 (worst 1.8 s) |
| Repair of 76 MB at 30 Mbit/s | 26.5 s | 26.9 s |
| Repair of 76 MB at 1 Gbit/s | 4.9 s | 5.6 s |

**Cost.** Repair starts more slowly, and runs few GETs at once if the bucket limits each connection's rate. A range that a viewer and repair
read together is fetched twice. PUTs and downloads still compete with seeks as equals.

**Test.** `range_cache.rs`: `seek_overtakes_repair_which_still_fills_the_link`.
