# The dashboard counted space that browsers did not have

**Found by** an independent model-run test of the volunteer page.

**How it showed:** Three browsers with 12 MB of room each refused an upload, while the dashboard showed 14 GB of
headroom.

**Cause:** A tab reported its disk limit as its quota. It offered nothing for some seconds after a write had found the
store full, and then offered the whole limit again.

**Fix:** A tab remembers the stored bytes and the pack that did not fit, and reports their sum as its quota until a
write reaches that sum. A native tab reports its measured capacity. A full tab still offers room for one pack, because
only a write shows that a browser has room again.

**Cost:** The quota of a full tab is too high by less than one pack, and its free bytes by 16 MiB or that pack's length.
A browser's capacity is unknown until its first failed write, also after a reload.

**Test:** `store_health::tests::reports_a_full_store_until_a_write_proves_more_room`,
`store_health::tests::reports_the_measured_capacity_of_a_volume_that_was_full`.
