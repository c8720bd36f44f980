# Playback failed after the holders' uplinks fell

**Found by** an independent model-run test of reads.

**Symptom.** The three holders of an announced film of 4 Mbit/s fell from unlimited links to 4 Mbit/s each, beside eight idle tabs. Two pairs
of viewers played two parts of the film. In three runs, 5, 9 and 27 of 64 requests failed with "no replica sent data for 5s".

**Cause.** Traced on real processes:

1. The router's fills kept the holders' uplinks busy. Challenges had the priority of seeks, which fills outrank, so they timed out.
2. Two timeouts put each holder on probation, and repair ordered three new copies of every pack from those holders.
3. The holders still paced repair by their measured uplinks of over 2 Gbit/s. The probe that lowers this estimate slows only repair, so it cannot
   drain a queue that viewers also fill.
4. The copies' channels filled the modem's queue, where priorities do not apply. A holder's session fell to about 20 KB/s or lost its pings, and the fills stopped.

With idle tabs of 1 MiB, which can take no copy, no request failed in three runs.

**Fix.** The audits that follow a failure, and so decide on probation, have the priority of fills. Other challenges keep that of seeks: those for
receipts come in long series, which would starve seeks.

**Results.** In eight runs on real processes no request failed, and the longest took 5.8 s.

**Test.** `tab_whose_uplink_carries_only_fills_is_not_put_on_probation` (simulated) fails without the fix. It imitates the starvation by dropping
the reads of lower priorities.

**Cost.** After a failed challenge, the following audits precede a tab's seeks, one block at a time, until eight have passed. A tab that answers
only reads at the priority of fills stays counted, as does one that answers only its gateway.

**Still open** as `overloaded-holders-put-on-probation`. An audit waits behind the earlier fills, so a queue of over 3 s still starts probation. In simulation, pairs
of seeks to a new segment every 0.6 to 1.5 s put all three holders on probation in 14 of 15 cases, and in 15 without the fix. No read failed there, but steps 3 and 4 are
unchanged, so any repair from slowed holders beside playback may still fail reads. The expected-failure test is `hot_seeks_do_not_put_slowed_holders_on_probation`.

**Attempt that was not kept.** The downward probe started on any read, and paced viewers to half of the delivered rate. On its own, that had no failed
request in three runs. It would also slow seeks for 3 of every 10 s beside a household's upload, which was not measured.

**`repair-fails-playback`, the rest.** The downward probe needs an idle session, because an echo behind relayed blocks may wait for a congestion window. Viewers' relayed reads load the sessions, so it did not start
while they waited. Beside viewers it now starts without one. It then lasts while they read, lowers only repair's limit, and never the capacity.

| Variant (simulated; two segments from two holders of 4 Mbit/s that believe in 1 Gbit/s) | Latency |
| --- | --- |
| The holders know their uplinks | 4.0 to 4.2 s |
| Before | 10.7 to 14.8 s |
| The probe lasts while viewers read | The same: it had not started |
| It also starts without an idle session, and may lower the capacity | 5.4 to 8.1 s. Rejected: a distant router's window would lower a correct estimate |
| It leaves the capacity | 5.0 to 7.9 s |

The first test overstated the uplink in the registration. Such a tab never starts pacing, so both attempts seemed to do nothing. No read failed in any of these runs, and none was repeated on real processes.
The cost is slower repair from a holder whose sessions all queue behind viewers. The test is `repair_from_slowed_holders_leaves_their_uplinks_to_playback`.
