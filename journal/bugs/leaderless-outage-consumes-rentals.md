# An outage without a leader consumed rentals

**Found by** an independent model-run test of the connectors.

**Symptom.** The archive and two of three routers were down for 100 s. A title that only the archive held did not play, and its rental
was not extended.

**Cause.** A router without a leader gives no current answer. The storefront then only opened the title, which needs no chunk.

**Fix.** It also reads a random audio chunk. If two such reads fail at least 10 s apart, the whole period without a current answer is an
outage for all rentals. Revisions with a known loss do not count.

**First attempt.** It read the first chunk, and compensated each revision from its own first failure. That
[read from the cache](cached-probe-hides-leaderless-outage.md), [skipped most titles](leaderless-outage-skips-unchecked-titles.md)
and [shortened confirmed losses](failed-probe-shortens-confirmed-loss.md).

**Rejected by reasoning.** Counting all time without a leader as an outage would refund rentals although everything played.

**Cost.** One small relayed read for each check that has no current answer after 500 ms. Once reads have failed, rentals that played are
compensated too. The reads are samples, so they can miss the loss of a small share of the titles. Titles stay on sale.

**Test.** `rental_is_extended_only_for_the_leaderless_time_without_data`, which fails without the fix. It also caught a first attempt
whose ticket covered no chunk.
