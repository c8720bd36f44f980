# Two short faults without a leader refunded a rental that had played

**Found by** an independent model-run test of the changes to payments, as a regression of [an earlier fix](alternating-failures-hide-outage.md).

**Symptom.** With 16 titles and no leader, the tabs paused for 4 s and the router, over 10 s later, for 5 s. A finished rental was refunded.

**Cause.** A failed read counts until its title's next check. Any unanswered check continued it, although other reads had succeeded between.

**Fix.** An unanswered check ends a period that is not yet an outage, unless the latest read has failed.

**Cost.** Without a leader, an unanswered check after another title's successful read restarts the 10 s of a title whose reads fail.

**Remaining.** Two short failures of reads, 10 s apart and within one round of all titles, count as an outage. That was
[fixed later](two-short-read-failures-refund-rental.md).

**Test.** `unanswered_question_continues_only_the_failed_read_that_it_repeats`, with simulated answers. It fails without the fix.
