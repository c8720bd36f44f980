# A healthy tab is briefly reported as on probation (open)

**Found by** a rerun of the script of [an earlier bug](bug-receipts-put-tabs-on-probation.md) on a loaded machine.

**Symptom.** When a tab with a 3 Mbit/s uplink returned, `probation_count` rose once and fell again, in 3 of 3 runs at bce1e8b and
1 of 2 at 50d96b4. The failing run whose counters were read had no failed challenge, and repair copied nothing.

**Cause.** By reading: the directory counts every untrusted tab as on probation, and a tab is untrusted until its first challenge.

**Not attempted.** The tab's record would have to say whether it has failed a challenge.

**Test.** `tests/known-bugs/stress/new-tab-shown-on-probation.py`, which depends on a race.
