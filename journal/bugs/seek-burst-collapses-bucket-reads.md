# seek-burst-collapses-bucket-reads

**Found by** an independent model-run test of archives.

**Symptom.** Twelve viewers kept seeking in a film of 6 Mbit/s that only a healthy bucket held, behind a downlink of 20 Mbit/s. None of
60 seeks succeeded, and `status` reported the title as `lost` for 53 s.

**Cause.** The archive ignored cancellations, so the reads of failed seeks shared the link for 30 s. It repeated every slow request,
fetched a pending range again after 2 s, and served nothing of a range before its last byte. Reads then exceeded the timeout of 30 s
although their bytes arrived, and their packs were reported as unreadable.

**First fix.** One request at a time is repeated, and a read joins a pending batch of any age. At 20 Mbit/s, 328 of 332 and 376 of 379
seeks then succeeded. With six viewers and 4 Mbit/s, only 2 of 31 did, and the title was still `lost` for 70 s.

**Second fix.**

- A read ends once its reader has cancelled it or disconnected, and a request ends with its last read. A read of a silent record
  continues, so that its timeout is still reported.
- Each read returns once its own bytes have arrived.
- Only a silent request is repeated, for its remainder, and only the first of the two that delivers bytes is kept.
- A read does not time out while bytes of its record arrive and all reads together get 125 kbit/s.

One run of each case with both fixes, with a mock bucket on a loaded machine. The title was never `lost`.

| Viewers | Downlink | Film | Successful seeks |
|---|---|---|---|
| 12 | 20 Mbit/s | 60 s | 372 of 372 |
| 12 | 20 Mbit/s | 240 s | 96 of 102 |
| 6 | 4 Mbit/s | 60 s | 15 of 30 |

The seeks of [one-slow-bucket-request-stalls-seek](one-slow-bucket-request-stalls-seek.md) took 404 to 539 ms.

**Cost.** One more copy in memory of each range that is read from a bucket. A response that was slow but never silent was no
longer repeated, until [slow-bucket-response-fails-seek](slow-bucket-response-fails-seek.md) was fixed. Requests that hang together are repeated in turn.

**Tests.** First fix: `slow_requests_are_not_multiplied_by_hedges_and_retries` (32 requests before, at most 9 now).
Second fix, in `pack_store.rs`: `bucket_read_times_out_only_below_the_minimum_rate` and
`reads_share_a_slow_request_and_wait_only_for_their_own_blocks`, which both fail without the fix. Two more cover the new interfaces:
`request_is_aborted_with_its_last_reader_and_resumed_by_the_next` and `cancellation_marks_only_the_store_reads_that_it_names`.
