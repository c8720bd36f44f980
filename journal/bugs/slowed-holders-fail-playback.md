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

**Two further attempts** for `repair-fails-playback`, whose expected failure is `repair_from_slowed_holders_leaves_their_uplinks_to_playback`. In simulation, playback waits for 9 to 20 s beside repair from two such holders, and for up to 6 s without it.
Keeping the downward probe on while viewers read changed no latency, and neither did starting it without an idle session. So that probe does not act in this case, and why was not traced. Both were removed.
