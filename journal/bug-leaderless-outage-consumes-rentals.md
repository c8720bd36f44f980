# An outage without a leader consumed rentals

**Found by** an independent model-run test of the connectors.

**Symptom.** The archive and two of three routers were down for 100 s. A title that only the archive held did not play, and its rental
was not extended.

**Cause.** A router without a leader gives no current answer. The storefront then only opened the title, which needs no chunk.

**Fix.** It also reads the first audio chunk. If such reads have failed for 10 s, the next success or current answer compensates the
revision's rentals from the first failure.

**Rejected by reasoning.** Counting all time without a leader as an outage would refund rentals that played.

**Cost.** One small relayed read for each check that has no current answer after 500 ms. The read is a sample, so it misses a loss of later
chunks alone until a leader returns. The title stays on sale, and a restart of the storefront forgets the failed reads.

**Test.** `rental_is_extended_only_for_the_leaderless_time_without_data`, which fails without the fix. It also caught a first attempt
whose ticket covered no chunk.
