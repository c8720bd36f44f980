# An upgrade on a former primary hides the promoted server's purchases

**Found by** an independent model-run test of a fix.

**Symptom.** A former primary of 0.4.0 answered first at the upgrade, and stayed in use after the promoted server had booted.

**Cause.** 0.4.0 has recorded no term, so the instance takes that host's older data for a restore, which starts one.

**Fix.** None yet.

**Test.** Its script, which is expected to fail.
