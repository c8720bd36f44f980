# Routers of two histories served side by side

**Found by** an independent model-run test of the operator's tools.

**How it showed:** Two routers that kept their directories elected a leader beside a restored one, and 4 of 4 uploads
that they confirmed were lost. A restore on each router left three ready clusters
(restore-on-each-router-splits-cluster).

**Cause:** Only a router without a leader compared histories, and only in answers to its own probes.

**Fix:** A router exits on any authenticated request or answer from a later history of its cluster. All routers probe
every 5 s, and a pending restore probes twice a second.

**Cost:** One probe per pair of routers every 5 s. Starting a restored router with a running cluster's secret and URLs
stops that cluster's routers; their directories stay intact.

**Test:** `restore::routers_that_keep_their_directories_and_quorum_exit_beside_a_restored_one` and
`only_the_last_of_several_restores_keeps_running`.
