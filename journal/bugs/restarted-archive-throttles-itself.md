# restarted-archive-throttles-itself

**Found by** the project's sweep (seed 24003052), and on real processes by an independent model-run test of seeks.

**Symptom.** An archive that restarted while viewers waited measured 282 kbit/s on 4 Mbit/s. Seeks from it took up to 6.7 s, even with
[the upward probe](stale-uplink-estimate-throttles-seeks.md).

**Causes**, from a trace of that seed.

1. A holder is not paced before its first measurement. Seeks and short buffers filled the sockets and the modem, where no priority applies,
   so two bursts of 70 KB took 9.5 s. Six of the seven late seeks began in that time.
2. The first upward probe met the queue that was left from then, and the next had to wait 10 s.
3. With a right estimate, a probe could pass two steps while its bytes only entered the sockets of new channels. It raised the estimate by a
   third and left a queue of 0.5 to 1.5 s, which a pace of 92 to 103% never drained.

**Fix.** If seeks have just requested more than a burst of up to 256 KiB, they wait for the result. A probe starts only without a queue. After
it, viewers are paced to half the capacity until the queue is gone, and the rate of that period bounds the new estimate. The seed's archive
now measures about 3,800 kbit/s in 0.6 s.

| Late seeks of 2,508, simulated, with downtimes of 13.2 to 24.2 s | |
| --- | --- |
| Before | 72 |
| Only suspending short buffers during a burst, with the other changes | 26 |
| **This fix, and [duplicates after first copies](duplicates-delay-sole-holder.md)** | 13 |
| No measurement, as if the estimate had been saved, with the other changes | 10 |

Saving the estimate would need a new file in the archive's store, and would not help a returning tab.

**Cost.** Such seeks wait for the measurement, which took 0.4 to 1.0 s in the traced runs.

**Tests.** `archive_that_restarts_while_viewers_wait_measures_its_uplink` (simulated; 8% of the uplink without the fix), and the two tests of the
upward probe in `access_link/tests.rs`. The script's eight seeks on real processes took 492 to 679 ms. The seed itself still has late seeks, as `duplicates-delay-sole-holder`.
