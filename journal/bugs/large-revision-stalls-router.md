# A large revision stalled the router core

**Found by** a model-run audit of the journal.

**How it showed:** `get_stripe`, which repair calls on the core's thread, took 391 ms for an uncached revision of a
million chunks (one run of a test build on a busy machine). No router timeout was reproduced in a cluster.

**Cause:** It decoded the manifest and built its Merkle tree. So did `RegisterTicket` and `RelocateRevision`, and any
request whose revision the cache dropped after a job had loaded it, or during a read barrier. The cache always drops a
revision that exceeds its size.

**Fix:** `get_stripe` skips the manifest and caches the stripes. A job loads the revision for the two requests, and again
after a barrier. A job's result holds the revision until its requests are handled, and the catalog finds a held revision
through a weak reference.

**Cost:** Up to 64 MiB for the cache of stripes. The core still reads the row once for the stripes, which took 53 ms for
a million chunks, against a router timeout of 400 ms.

**Test:** `stripe_is_read_without_loading_its_revision`, `revision_that_an_owner_s_request_names_is_loaded_in_a_job`,
`job_result_holds_the_revision_until_its_request_is_handled`,
`revision_that_is_evicted_during_a_read_barrier_is_loaded_in_another_job`,
`revision_that_a_reader_holds_is_not_decoded_again_after_its_eviction`.

**Also:** Another thread can still evict a revision in the microseconds between the core's check and its read.
