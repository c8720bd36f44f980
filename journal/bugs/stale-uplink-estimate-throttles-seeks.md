# stale-uplink-estimate-throttles-seeks

**Found by** an independent model-run test of seeks, together with `restarted-archive-throttles-itself`.

**Symptom.** A holder that was measured during a slow moment, or while viewers read from it, paced later seeks to that
measurement: 3 to 7.5 s on an idle link that needs 0.1 to 0.9 s.

**Cause.** Seeks were paced to the estimated capacity, which grew by 1.5% a second at first.

**Fix.** Once seeks have requested half a second of the capacity without a pause, and an echo shows no queue, their rate
rises by 20, 40, 80 and then 100% per echo. A rate that built no queue raises the capacity. A queue ends the probe, and
a busy holder then waits 10 s for the next one.

Two designs were rejected on paper. Not pacing overdue seeks at all would keep the modem's queue of a premiere's holders
full, which loses handshakes (uplink-pacing.md). The controller's fastest growth, 15% per 100 ms, needs 2.2 s for the
script's segment.

**Test.** `seek_exceeds_a_low_measurement_of_its_only_holder`, simulated. On real processes, one run each on a busy
machine, the first script's seeks took 865, 145 and 186 ms, and the second's eight took 495 to 1,524 ms.

**Cost.** A holder that seeks saturate builds a queue of about a fifth of 100 ms and a round trip once in 10 s
(calculated). The first measurement itself can still be low.

Sweep seed 24003052 had [further causes](restarted-archive-throttles-itself.md), and showed a larger queue than calculated here.
