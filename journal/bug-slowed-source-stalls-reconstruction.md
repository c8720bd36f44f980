# One slowed holder stalled a reconstruction

**Open.** The fix below is partial: one of 7 runs after it exceeded the script's 30 s.

**Found by** an independent model-run test of the core.

**Symptom.** One of three holders fell to 1 Mbit/s after its measurement. A lost pack took 36 to 53 s, against 11 s if that holder closed.

**Cause.** A decoder reads a row from one source, chosen by its recorded uplink, and added the others only after a failure. If that
record was by far the highest, every other row also waited for the source.

**Fix.** A decoder checks its rows every 2 s. After 3 s, no row waits for a busy holder beside an idle one, and a row that has taken four
times the mean of the finished ones moves to its other holders, and later to all. The slowed tab may also be a decoder, which
[the others then replace](bug-limited-helper-stalls-shared-reconstruction.md).

| Attempt | Real processes |
| --- | --- |
| Only add holders to slow rows, at each repetition of the order | 18 to 104 s: no row finished, so there was no mean |
| Also stop waiting for a busy holder, without a timer | 39 to over 180 s: each step took 10 s, and restarts repeated them |
| The fix | 24, 24, 25 and 37 s |
| The fix, three runs at once on a loaded machine | 27 s each |

The first three read the stripe twice, because the slowed tab had a share. The fourth read it once, and so probably waited for that share.
That was not traced. The last three read it twice.

**Cost.** Up to two more handshakes for a slow row.

**Test** (simulated). `slow_tabs::source_with_an_overstated_uplink_does_not_delay_a_reconstruction`: 45 s before, 24 s now.

**Expected failure.** `tests/known-bugs/history/slowed-source-stalls-reconstruction.py`, on real processes. Most runs pass.

A later run at abf3f05 took 52 s.
