# A restarted holder measured its own queue instead of its uplink

**Found by** running `archive_that_restarts_while_viewers_wait_measures_its_uplink` with other seeds and downtimes, after it had proved sensitive to
an unrelated change. All figures are simulated.

**Symptom.** In 10 of 24 runs the result was outside the test's range: four at 41 to 72% of the uplink, and six at 106 to 130%. Seeks are paced to
that result, as in [the earlier bug](restarted-archive-throttles-itself.md).

**Causes.** Reads that arrive just after the first burst's request are not suspended, and their blocks still delayed the second burst by 260 to 290 ms.
Both bursts counted as long because of that wait. And when a delayed burst's first six messages arrived together, five of them were counted as sent
afterwards.

**Fix.** A burst that spends over half of its time waiting for its first message is repeated, at most twice per measurement. The arrival rate leaves
out the messages that came with the first. Of 60 runs, 59 now measure 95 or 96%, and one 112%.

**Cost.** Up to two more bursts, for which seeks may wait.

**Not changed.** In one traced run the queue had raised the session's round trip from 40 to 147 ms. The gateway therefore requested a burst of over
256 KiB, which does not suspend seeks, and the measurement took 6 s while they were served without pacing.

**Test.** `blocks_that_precede_a_burst_do_not_distort_its_measurement`.
