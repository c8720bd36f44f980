# Packs that only an offline archive had counted as archived

**Found by** an independent model-run test, on real processes.

**How it showed:** While the former archive was offline, `unarchived_pack_count` was 0 although its successor lacked a deleted title.

**Cause:** Every retained pack without a copy online counted as gone for good.

**Fix:** That holds only while every enrolled archive is online and has listed its packs.

**Cost:** None.

**Test:** `deleted_title_counts_as_unarchived_while_only_an_offline_archive_has_it` (simulated).
