# A premiere saturates a router's core thread

Found by `full_index`. At 3,000 new viewers a second, over half waited for more than 2 s.

Causes: each request scanned all of the title's caches several times, encoding made a call per byte, and a signature took 31 µs.

Attempt: [all three are cheaper](../core-thread-cost.md#the-third-round-lanes-signatures-and-encoding). A playback request costs half as much, and a seek a quarter less.

Still open: one run of three answered 2,500 viewers a second. The driver's work for each message is now over half of the thread.

Tests: `indices_and_totals_follow_every_change` and `native_key_pair_matches_that_of_browsers` check that the results are unchanged. Only the benchmark shows the cost.
