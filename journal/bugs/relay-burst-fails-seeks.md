# Seeks failed in the queue of a working router

**Found by** other seeds of the simulator's test of a relayed burst.

**How it showed** (simulated): 299 seeks to one archive needed over 20 s of the routers' uplinks, and 27 of 1,794 failed, in five of six seeds.

**Cause:** A viewer gave up a router's path after 4 s without a slice, and its read after 5 s. The router was retrying a busy holder meanwhile, which the viewer cannot see.

**Fix:** A router refuses a read whose sources have stalled, and a silent router loses its session, so any other pause is a queue. A router's path now gets the timeout of a download, 25 s,
and so does a read that a router holds, with 40 s. After a router has reported that it has no source, the limit is 5 s as before. None of the 1,794 seeks fails.

**Cost:** The slowest seek of a burst ends after 28 to 30 s. It was 23 to 24 s in the two seeds that were compared and had failures, and 38 s in the one without. Routers send a tenth more. A holder that answers
"busy" forever delays the error until the router gives up, after 30 s.

**Tests:** `seek_outlasts_the_queue_of_a_router_but_not_a_silent_holder` and `routers_relay_a_burst_for_each_other_without_failures`.
