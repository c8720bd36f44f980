# One failed read left a rewritten pack unarchived for minutes

**Found by** an independent model-run test, on real processes.

**How it showed:** A corrupt object was rewritten, and the bucket refused reads for 2 s more. The intact pack still counted as unarchived after 155 s.

**Cause:** A regression of [reading a rewritten pack](survey-repeats-without-limit.md). Its fault stayed `Corrupt`, which no retry reads, so only the next rewrite could end it.

**Fix:** Unless that read finds corruption, the fault becomes `Unavailable`, and the ordinary retries end it.

**Cost:** None.

**Test:** `rewritten_corrupt_pack_counts_once_its_reads_recover` (simulated).
