# A repeated deletion erased a pack's last copy

**Found by** an independent model-run test of recent fixes, on real processes. It was a regression of
[the repetition of failed deletions](failed-deletion-never-repeated.md).

**How it showed:** A read-only tab could not delete its damaged replicas. The other holders closed. Once its volume was
writable, the tab deleted all 10 records, from which parity would have restored the title.

**Cause:** Only intact replicas returned to the inventory after a failed deletion. The deletion of a damaged one was
repeated without new evidence.

**Fix:** Every replica that gave way to others returns to the inventory, with its fault, and routers decide again.
Discards of packs that the catalog has removed are still repeated.

**Cost:** After such a failure the tab [keeps that replica](undeletable-record-suspends-deletions.md) for 10 minutes.

**Limit** (from the code): The tab remembers an order for at least 10 minutes. If the store reports the failure later, and
another order has arrived since, the tab takes it for that of a discard.

**Test** (simulated): `failed_deletion_of_a_damaged_replica_is_not_repeated_on_old_evidence`.
