# A fast router closed the connections of slow viewers

Found by an independent model-run test. 270 viewers without UDP sought on one router of 10 Gbit/s. It closed 103 connections, and 6 seeks were late.

Cause: their first segments had 1 GB, and the limit on unsent data was 384 MiB whatever the uplink.

Fix: a server's limit is at least what its uplink sends in 2 s. See [the design](../overload-bounds.md#the-common-limit).

Cost: above 1.7 Gbit/s, unsent data can take 235 MB per Gbit/s.

Tests: `bursts::fast_router_keeps_the_slow_viewers_of_a_burst_connected`, whose scenario had 15 late seeks before, and
`common_limit_of_a_server_admits_what_it_sends_in_2_s`.
