# A paused tab kept the packs above its disk limit

Found by an independent model-run test of the volunteer page. It showed "46.3 MB stored of 10.0 MB" for as long as the tab
was paused or at its daily limit, although three others held every pack.

Cause: the gateway ignored the excess of a tab that did not count, and coordinators deleted only from serving tabs.
Surplus replicas, which a returning tab brings, were never selected either.

Fix: the excess of any connected tab is selected, surplus replicas first, and deleted after three others pass a challenge.
A selected replica that was surplus or unproved becomes surplus if it stays, so a quota cannot make it count.

Cost: none.

Test: `volunteers::tab_whose_replicas_do_not_count_deletes_its_excess_once_others_hold_it`.
