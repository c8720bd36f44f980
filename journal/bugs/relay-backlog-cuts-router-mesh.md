# Routers that relayed for each other closed their mesh

Found by an independent model-run test. With 280 relayed seeks in 5 s, running routers took each other for dead in up to 29
views.

Cause: a router admitted other routers' reads without a limit, and queued their blocks as fast as the holder sent them. At
64 MiB the connection closed, with the heartbeats that it carried.

Fix: the same rule as for [a holder's session](seek-burst-disconnects-holder.md), and a bound on the fills for other
routers. See [the design](../overload-bounds.md).

Cost: dropped blocks are sent again. In the simulated burst the median seek took 26 s instead of 19, and the slowest 28 s
instead of failing.

Tests: `trusted_session_drops_its_least_urgent_data_instead_of_failing`, and
`bursts::routers_relay_a_burst_for_each_other_without_failures`, whose scenario fails 2 seeks on 0.4.0.
