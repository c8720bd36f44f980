# Failed seeks raised no alert

Found by an independent model-run test of the operator's tools. 150 of 150 seeks failed, the latency histogram stayed
empty, and `BlindcastSeeksSlow` was not pending.

Cause: a viewer reported only the seeks that completed.

Fix: it also reports a seek that fails or is canceled after more than 2 s, with its elapsed time.

Cost: none. A viewer that reaches no router, or closes its page during the seek, still reports nothing.

Test: `aborted_reads::routers_count_each_seek_that_completes_fails_or_is_canceled_late`.
