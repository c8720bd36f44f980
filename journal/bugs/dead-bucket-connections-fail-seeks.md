# Dead connections to a bucket failed seeks

**Found by** an independent model-run test of storage, with a mock bucket.

**Symptom.** After an archive's address changed, or a firewall dropped its idle connections, 6 to 10 of 20 seeks failed or were late, and
the title was `archive_offline` for up to 42 s (3 of 3).

**Cause.** The repetition of a silent request, and the check of the store, took further dead connections from the pool. A silent pair then
blocked all other repetitions. The wait before a repetition also counted as latency, so each one lengthened the next wait.

**Fix.** Repetitions and checks use a new connection. A repetition that is silent for 5 s is aborted, and the next one starts. Latency is
measured from the start of the request that answers.

**Cost.** One handshake for each repetition and check, and one request per 5 s while a bucket is silent. Each dead connection still delays
one read by 300 ms.

**Tests.** `range_cache.rs`: `dead_pooled_connections_delay_each_read_by_one_hedge_delay` and `silent_hedge_is_replaced`.
`bucket_client.rs`: `new_connection_bypasses_the_idle_ones`.
