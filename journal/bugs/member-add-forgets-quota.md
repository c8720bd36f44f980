# `member add` forgot a removed member's name and quota

**Found by** an independent model-run test of the guards.

**How it showed:** A member with 50 MB and no live title returned with 500 GB and no name (3 of 3).

**Cause:** The catalog dropped the row of a removed member that stored nothing.

**Fix:** From the first term on, the row stays.

**Cost:** Removed members stay in `member list`, and return through `member add`, not an invitation.

**Test:** `removed_member_without_live_titles_keeps_its_name_and_quota`.
