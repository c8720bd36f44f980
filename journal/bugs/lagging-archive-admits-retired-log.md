# A lagging archive let a restore end on a retired one's log

**Found by** an independent model-run test of recent fixes, on real processes.

**How it showed:** The operator discarded a deletion by retiring its archive, while another archive was offline. A later
restore with both nodes adopted the retired log, and the title was deleted again, 2 of 2.

**Cause:** Any enrolled archive whose log was a prefix of the adopted one counted as a confirmation of it.

**Fix:** An enrolled archive must have the last command of a retired node's log. Otherwise the restore waits, and names
the node and the choices.

**Cost:** The operator must also choose if the retired log was never discarded, but no enrolled archive has its end.

**Test:** `retirement::lagging_archive_does_not_let_a_restore_end_on_the_log_of_a_retired_one`.
