# One address took all seats of a free premiere

**Found by** an independent model-run test.

**Symptom.** 100 seats in 0.7 s.

**Cause.** The limit for an address applied only to checkouts' holds.

**Fix.** An address or a /64 gets a tenth of the seats, or 10. A fixed 10 would have refused a mobile carrier's viewers at a large premiere. Without accounts, ten addresses can still take all.

**Cost.** A group on one network needs vouchers. Each free ticket with a seat costs a write and a count.

**Test.** `one_network_takes_only_a_part_of_the_free_seats`.
