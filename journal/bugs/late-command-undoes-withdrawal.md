# A command that had failed undid a later takedown

**Found by** an independent model-run test of request histories under faults.

**How it showed:** A `takedown --lift` failed on a cut-off follower, the operator took the title down again, and the
lift ran when the link healed (4 of 4).

**Cause:** The kernel kept retransmitting the forwarded proposal, and the leader appended whatever arrived.

**Fix:** The catalog records the index of the last withdrawal, and rejects a lift, enrollment or readmission whose
`base_index` is lower. The operator's client reads that index before it sends the command, and repeats both after this
rejection. A restore clears the index, because its log starts at 0.

**Cost:** One status request per such command.

**Test:** `proposals::tests::enrollment_that_arrives_after_a_later_removal_is_rejected`.
