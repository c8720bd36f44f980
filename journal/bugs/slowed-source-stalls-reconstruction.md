# One slowed holder stalled a reconstruction

**Open.** The fix below is partial: one of 40 runs after it exceeded the script's 30 s.

**Found by** an independent model-run test of the core.

**Symptom.** One of three holders fell to 1 Mbit/s after its measurement. A lost pack took 36 to 53 s, against 11 s if that holder closed.

**Cause.** A decoder reads a row from one source, chosen by its recorded uplink, and added the others only after a failure. If that
record was by far the highest, every other row also waited for the source.

**Fix.** A decoder checks its rows every 2 s. After 3 s, no row waits for a busy holder beside an idle one, and a row that has taken four
times the mean of the finished ones moves to its other holders, and later to all. Later rows avoid the holder that it has left. The slowed tab may also be a decoder, which
[the others then replace](limited-helper-stalls-shared-reconstruction.md).

| Attempt | Real processes |
| --- | --- |
| Only add holders to slow rows, at each repetition of the order | 18 to 104 s: no row finished, so there was no mean |
| Also stop waiting for a busy holder, without a timer | 39 to over 180 s: each step took 10 s, and restarts repeated them |
| Move slow rows, but let later rows return to the slowed holder | 21 to 52 s, and over 30 s in 3 of 18 runs. Each return cost 4 s |
| The fix, in a debug build, four to eight runs at once on a loaded machine | 17 to 21 s in 38 runs, and 30 and 31 s in two |

Most runs read the stripe twice, because the slowed tab had a share, which is first measured after 10 s. In the two slow runs, a healthy
holder's share had barely advanced after 10 s, while compilers loaded the machine. That was not traced.

**Remaining** (calculated). A slow share stays unless a restart is twice as fast. If the slowed tab has read a third of its share after
10 s, the pack therefore takes about 35 s. Two runs before the fix read the stripe once, and took 35 and 37 s. A lower factor was not
tried, because it would read more stripes twice during a mass closure.

**Cost.** Up to two more handshakes for a slow row. A holder that stalls once gets no further row of that decoding, if other holders have it.

**Tests** (simulated). In `slow_tabs.rs`, `source_with_an_overstated_uplink_does_not_delay_a_reconstruction`: 45 s before, 24 s after.
`decoders_do_not_return_to_a_source_that_a_slow_row_has_left`: 39 s before, 22 s after.

**Expected failure.** `tests/known-bugs/history/slowed-source-stalls-reconstruction.py`, on real processes. Almost all runs pass.
