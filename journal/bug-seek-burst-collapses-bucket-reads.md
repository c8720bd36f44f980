# A burst of seeks stops all reads from a healthy bucket (open on very slow links)

**Found by** an independent model-run test of archives.

**Symptom.** A 6 Mbit/s film was only in a mock bucket, behind a downlink of 20 Mbit/s. With twelve seeking viewers, 0 of 60 seeks
succeeded, and `status` said `lost` for 53 s.

**Cause.** Every request was slow, so every one was repeated. A pending batch also expired after 2 s, so each retry of a viewer fetched
its range again. Reads then exceeded the store's timeout of 30 s, and their packs were reported as unreadable.

**Partial fix.** One request at a time is repeated, and a read joins a pending batch of any age. In two runs, 328 of 332 and 376 of 379
seeks succeeded, and the title was never `lost`.

**Cost.** Requests that hang together are repeated in turn. If a request and its repetition both hang, that range and all other
repetitions wait until its readers time out.

**Test.** `range_cache::tests::slow_requests_are_not_multiplied_by_hedges_and_retries`: 32 requests before, at most 9 now.

**Open part.** With six viewers and 4 Mbit/s, which is less than the film's bitrate, 2 of 31 seeks succeeded and the title was `lost`
for 70 s. By reading, the store's reads are not canceled when their seeks end, so they still exceed the timeout. Cancellation has not
been built. The script is `tests/known-bugs/history/seek-burst-collapses-bucket-reads.py`.
