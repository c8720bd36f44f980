# Evictions made a read-only tab forget its replicas

**Found by** an independent model-run test of storage. A title was `lost` while a running tab had all 27 records.

**Cause.** The tab removed a pack from its inventory before its store deleted it, and a failure was only logged. A tab that offered no
space after failed writes was also evicted from, although that made no room.

**Fix.** Native and browser stores report a failed deletion. An intact replica returns to the inventory and counts again after a
challenge, and the tab issues no deletion nonce for 10 minutes. While its writes are suspended, it issues none for an eviction.

**Cost.** One field of wire version 3. After a failed deletion, surplus replicas and deleted titles stay on that tab 10 minutes longer.

**Tests.** `tab_keeps_serving_the_replicas_that_its_store_cannot_delete` and
`nothing_is_evicted_from_a_tab_that_accepts_no_pack_after_failed_writes`. The browser's report has no test.
