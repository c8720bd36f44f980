# An edge had no limit on the unsent data of all viewers

Found while listing the queues between a viewer and a disk. Viewers that stopped reading could each hold 64 MiB for 30 s.

Cause: the driver asked the node whether it trusts a range connection, and an edge had the default answer, which is yes.

Fix: no range connection is trusted, so all share [one limit](../overload-bounds.md#the-common-limit).

Cost: beyond that limit an edge closes the connection with the most unsent data.

Test: `range_connections_of_a_trusting_node_share_one_limit`.
