# One slice stopped a router's state machine for seconds

**Found by** an independent model-run test of the guards.

**How it showed:** A viewer relayed a slice of 2 MiB from its own second session, queued 15,000 reads of one of its
blocks, and then delivered it. Each router answered nothing for 4.5-5.8 s, and was declared dead (5 of 5).

**Cause:** `Proxy::handle_slice` narrowed the slice for each waiting read, and each proof hashed the rest of the slice.
Only fills were counted, not the reads that wait for them.

**Fix:** `VerifiedSlice::narrow_all` hashes a slice once, and the proxy builds each distinct part once. A connection may
have 1,024 waiting reads, on routers and caching tabs. A router takes 65,536, and applies its limit per address from
half of that on, as it does for fills.

**Cost:** None for a viewer, whose window is far below the limit.

**Test:** `reads_that_wait_for_a_fill_are_limited_per_session`. No test bounds the time of the hashing;
`verifies_and_narrows_every_range` checks its proofs.
