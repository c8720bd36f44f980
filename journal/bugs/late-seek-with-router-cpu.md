# A saved sweep scenario had a late seek with routers' CPU time

**Found by** [charging routers' CPU time](../router-cpu-model.md#what-the-new-timing-exposed).

**Symptom.** `sweep-25001437.toml` with `routers.cpu_factor=1` had a seek of 2.6 to 2.9 s, with routers at 2% use.

**Cause.** Not CPU time, which only changed the order of events. In a trace of `baseline-0.3.0`, the seek starts during a split, 3 s after the leader is
killed. Its gateway answers after 470 ms, the standby cannot reach the holder, and the one new channel needs 1 s to open. That is the kind of
`late-seeks-in-splits`.

**Result.** No change was aimed at it. At c77ad00b none of 38 factors from 0 to 4 has a seek over 1.7 s, whereas 5 of 8 had one before. Which
change to seeks or sessions removed it was not determined.

**Tests.** `saved_sweep_scenarios_break_no_promise` now runs the scenario with the measured CPU time.
