# An archive without its `catalog-*` files kept confirming commands

**Found by** an independent model-run test of the operator's tools.

**How it showed:** The files of a running archive were removed. Uploads were still reported as archived, and a restore
from it never ended (6 of 7).

**Cause:** The node appended segments by its listing in memory, and verified the files once a day.

**Fix:** A segment is written only if the snapshot and the previous file exist. Otherwise the node lists its files again
and asks for a snapshot, and until it has one, routers count nothing as stored there.

**Cost:** Two HEAD requests per segment. A segment that is lost from the middle is noticed by the daily verification.

**Test:** `catalog_files::tests::appends_no_segment_to_a_missing_snapshot`.
