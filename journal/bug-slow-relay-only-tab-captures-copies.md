# A slow relay-only tab keeps copies of last replicas from faster direct tabs

**Open.** A regression of [the fix for limited tabs](bug-limited-tab-blocks-evictions-for-last-replicas.md).

**Found by** an independent model-run test of recent changes.

**Symptom.** Eight empty direct tabs had a download limit of 2 Mbit/s, and a relay-only tab an undeclared downlink of 500 kbit/s.
A minute after two holders closed, 16 of 18 packs were copied, in 2 of 2 runs. Without that tab, all were copied in 38 s.
Permanent loss was not shown.

**Cause.** `avoid_slow_tabs` prefers a relay-only tab without a limit to direct tabs with one. `end_slow_orders` moves a slow copy only
to a fast tab, and the limited tabs do not qualify.

**Attempt** (simulated, with limits of 1 Mbit/s and a downlink of 250 kbit/s). Ending a slow relayed copy if a limited direct tab would
finish first cut the repair from 117 to 57 s with one router. With three it still took over 75 s, against 89 s. It is not applied.

**Expected failure.** `tests/known-bugs/history/slow-relay-only-tab-captures-copies.py`, on real processes.

[One patch](slow-destinations-attempt.patch) has the attempts at both regressions of that fix. The figures with this attempt include the other one.
