# An upload within the headroom made a limited tab pause

**Found by** `sweep`, in the simulator.

**How it showed:** An upload of nearly all of the headroom, on four or five tabs beside archives, was refused after a tab had reached its daily limit during it.

**Cause:** The tab takes copies until only a tenth of its limit remains. It still answers a challenge for each receipt and for each eviction that it witnesses, and sends the packs that only it has. When it pauses,
its replicas of the upload and of other films need space on the others. The sweep magnifies this: its limits are about 10 MB, and a challenge is a sixth of a pack.

| Attempt | Result |
| --- | --- |
| Leave out the quota of a tab that takes no more copies | It fixed seed 4280000512, and broke 3 of 3,000 others. The headroom turned negative during the upload that had used the tab, which stops new packs |
| Leave it out only for admissions | 3 of 1,200 seeds with daily limits still failed in this way, and so did 4280000512. Removed again |
| Count no tab whose limit is below its quota | Rejected: a cluster of browsers with limits would have no headroom |
| **Both the second attempt, and a reserve of four blocks for each stored pack** | Chosen. Neither suffices: a tab that took copies at the admission spent the volume that its challenges needed |

**Result** (simulated): Of 1,000 fresh seeds with daily limits, no upload failed, and 1 seed failed in all, against 4.

**Cost:** Up to a quarter of a low limit takes no copies. The headroom omits a tab that takes none, but is never negative for that reason.

That seed had [another cause](limited-tab-gives-up-replicas.md).
Viewers can use up a tab's volume at any time too, so a pause remains a departure that the headroom does not foresee.

**Test:** `upload_of_nearly_all_of_the_headroom_is_saved_beside_a_tab_near_its_daily_limit` (simulated).
