# A restart cleared a failing archive

**Found by** an independent model-run test, on real processes.

**How it showed:** With 100 damaged bytes in each object, a restart during the survey left 48 of 57 objects damaged and the title `safe`. It was lost with two tabs.

**Cause:** The survey's state is in memory, and that of a start read only one block of each pack.

**Fix:** Every survey reads whole packs, so a start finds the damage again. That also covers a store that cannot keep a marker.

**Cost:** Each start of an archive reads up to 64 packs, which is 1 GiB at most (calculated). The archive counts until four of them have failed.

**Test:** `restarted_archive_finds_one_damaged_block_in_each_pack_before_the_first_scrub`.
