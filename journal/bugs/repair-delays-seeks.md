# Repair delays seeks on the core thread

Found by `full_index`. With 4 million packs on two routers, repair took 42% of the core thread, and 1,000 viewers a second had a p99 of 133 ms.

Causes: a signature for each copy, searches in the tabs' trees of packs, and a sample that passed over 460,000 replicas in one tick.

Attempt: [these are cheaper](../core-thread-slices.md#the-second-round-cheaper-copies-and-registrations), by about a quarter of a copy's cost. Starting fewer copies while seeks wait showed no gain.

Still open: the p99 was not measured again, and registrations after a stall can sustain an overload.

Test: `scan_passes_over_a_bounded_number_of_replicas`.
