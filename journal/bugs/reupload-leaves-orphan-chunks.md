# A deleted title left replicas on a tab that had been paused

**Found by** the model-run fault sweep: 5 of 700 seeds, all of the re-upload profile, ended with chunks that no revision used.

**Cause.** A gateway drops the replica of a deleted title from the directory when it sends `Delete`, so that a tab that ignores the
order cannot make an archive verify the pack again. An honest tab also ignores an order whose nonce is over 5 s old. It kept the pack
until its next registration, and no router knew. The re-upload itself played no part.

**Fix.** The tab answers such an order with `DeletionRefused`. If the directory no longer has the replica, the gateway challenges it
like any other claim, and the deletion starts again. The other deletions keep the entry until the tab reports `Dropped`.

**Cost.** One message of wire version 3, and one challenge per refused order.

**Tests.** `retention::deletion_is_repeated_for_a_tab_that_received_its_order_too_late`, and the five seeds in
`tabs_that_were_paused_during_a_deletion_keep_no_orphans`.
