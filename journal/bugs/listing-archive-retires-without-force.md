# An archive that was listing its packs could be retired without `--force`

**Found by** an independent model-run test, on real processes.

**How it showed:** `archives retire` gave up a running node that had the only copy of 3 packs, because its listing took over 15 s.

**Cause:** The catalog follower started only after the listing, so routers took the node for offline.

**Fix:** It starts as soon as the store's identity and cluster have been read.

**Cost:** Two further reads at each start.

**Test:** `archive_stores_commands_while_its_store_is_being_opened`.
