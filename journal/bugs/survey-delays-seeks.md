# A survey delayed the seeks from a bucket

**Found by** an independent model-run test, on real processes.

**How it showed:** At 20 Mbit/s to the bucket, seeks took 3.6 to 3.8 s instead of 0.4 after one damaged object.

**Cause:** A regression of [reading whole packs](survey-clears-damaged-archive.md): eight reads of 1 MiB shared the link with each seek, outside the preemption of repair.

**Fix:** Only probes of one block are concurrent. One long read is in progress at a time, seeks preempt it, and an equally long pause follows it.

**Cost:** Reading a failing store whole takes longer: about 5 MiB/s at 100 ms for a read (calculated).

**Test:** `long_reads_yield_to_seeks_and_leave_the_store_idle_half_of_the_time`.
