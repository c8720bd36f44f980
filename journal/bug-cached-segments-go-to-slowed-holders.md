# Seeks to cached segments go to slowed holders (open)

**Found by** an independent model-run test of [an earlier fix](bug-scattered-hot-seeks-wait-for-router-uplink.md), which caused it.

**Symptom.** The holders of an announced film fell to 4 Mbit/s. Of 72 concurrent seeks to different cached segments, 14 took over 2 s, up
to 2.6 s. None did before that fix.

**Cause** (from the code). `fill_forecast.rs` forgets a unit 8 s after its fill, although the caches keep it. It then forecasts fills that
never happen, and the router sends later viewers to the holders.

**Not attempted.** That fix stays, because its bug needed no fault and made more seeks late.

**Test.** `tests/known-bugs/history/cached-segments-go-to-slowed-holders.py`, which is expected to fail.
