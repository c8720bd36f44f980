# More seeks of distant phones were late in 0.4.0 (open)

**Found by** a comparison of 0.3.0 and 0.4.0: 3 against 10 late seeks of 1,121 on real processes, and 37 against 52 of 733 in simulation with round trips of 200 ms.

**Cause:** The difference between the versions is not traced. The late seeks at 200 ms wait for [pushed units that are too long](../cold-seek-tail.md), and for copies that share the holders' sessions with them.

**Partly fixed** (simulated): At 200 ms, late seeks fell from 48 to 24 of 854, a lower rate than 0.3.0 had on other seeds. In `mobile.toml` they were 6 and 4 of 1,789, which is within the noise.
The comparison on real processes was not repeated.

**Expected failure:** `seeks_on_long_lossy_paths_meet_their_deadline`.
