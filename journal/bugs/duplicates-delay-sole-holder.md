# duplicates-delay-sole-holder (open)

**Found by** a trace of sweep seed 24003052, while fixing [restarted-archive-throttles-itself](restarted-archive-throttles-itself.md).

**Symptom.** Seeks that start within about a second of the return of a slow sole holder take over 2 s: three in that seed, the slowest 2.6 s, and 13
of 2,508 with twelve other downtimes, the slowest 6.0 s. All figures are simulated.

**Cause.** The waiting seeks request each block up to five times: on a channel, through both routers, and again when they starve. All copies share
one uplink, and a request was canceled only when its fetch ended.

**Arithmetic.** In the seed, about 1.15 MB of distinct blocks need 2.4 s on 4 Mbit/s, and the measurement's padding 0.3 s. The last seek starts 1.05 s
after the first read, so it could end after 1.7 s. About 570 KB of duplicates were sent meanwhile, so this is not a physical bound.

**Partly fixed.** A holder remembers the blocks that seeks have requested for 2 s, and a second request for them yields to first ones for that long.
A second viewer of the same scene yields too. Duplicates still leave while the socket that has the first copies is full, because that is also how a
silent router looks.

**Not adopted.** With downtimes of 16.0 to 17.1 s, this code had 23 late seeks, and that of before both fixes 97.

| Attempt | Late | Why not |
| --- | --- | --- |
| No upward probe for 10 s after a measurement | 13 | A low measurement would throttle seeks again |
| At most two requests per unit to a sole holder, and a pace of 80% beside a queue | 12 | Both requests may pass through one silent router |
| A pace of 65% beside any queue | 15 | Playback stalled more |
| Duplicates yield for 4 s | 23 | No gain |

**Cancellation.** When a unit of a seek or of playback arrives, its other requests are canceled with the new message `CancelBlocks`. Routers and caches
pass that on unless another reader waits for the blocks. A silent path keeps its last request, so that it still times out. In the 9 s after the
archive's return, over eight downtimes, it sent 401 repeated blocks for seeks instead of 539. That count includes blocks for a second viewer.

The late seeks did not fall. The seed's placement has changed since the figures above, and the archive is now the only holder of 16 packs.

| Downtimes of 16.2 to 23.7 s | Late, of 3,344 | Mean p99, ms |
| --- | --- | --- |
| Before | 135 | 4,122 |
| **Cancellation, and [repeated bursts](queued-bursts-distort-uplink.md)** | 143 | 3,436 |
| Cancellation, also of a timed-out path's last request | 138 | 3,822 |
| That, and duplicates yield for 10 s, as a second viewer then does too | 128 | 3,337 |
| That cancellation, and duplicates of fills have the priority of seeks | 146 | 3,576 |

The late seeks include those that failed after 5 s without data, most of it downtime: 9 before, and 16 now. A run whose p99 is such a failure counts
as 0 in the mean, so that column understates the delay.

**What remains.** With a downtime of 20.2 s, the waiting seeks need 63 distinct blocks, or 1.03 MB. That is 2.1 s on the only uplink, and the first read
arrives 0.2 s after the start, so at least one must be late; 11 were. With 16.2 s they need 47 blocks, or 1.6 s after 0.3 s, so all could just be in time.
That would take the whole uplink in the order of the seeks' age. The measurement suspends seeks for about 0.55 s, the pacer then uses 88% of the
link, and the fills of later hot seeks go first.

**Two more attempts.** With a downtime of 17.7 s, three bursts of the measurement suspended the waiting seeks from 0.4 s until after 1.7 s. Postponing the
measurement by 4 s left 114 late seeks instead of 121 of 6,688, over 32 downtimes, and raised the stalls from 3.4 to 3.8%. Duplicates that yield for 300 ms, or
not at all, left 67 and 72 instead of 59 of 3,344. Neither was adopted.

**Tests.** `delivered_units_are_canceled_on_a_silent_path_except_its_last` and `proxy_cancels_blocks_upstream_when_no_reader_waits_for_them` cover the
cancellation. A unit test in `recent_reads.rs` covers the deadlines. No small simulation isolated their effect, which the twelve downtimes show: 11 late
seeks against 18, with a known uplink and an earlier form of the change.
`seeks_to_a_restarted_slow_archive_meet_their_deadline` is expected to fail.

**The main cause is the missing estimate of the uplink.** A restarted holder has no pacing until it is measured, so TCP shares its uplink among all connections, whatever their
priorities, and the measurement then suspends the seeks. Downtimes of 16.2 to 23.2 s, with 1,544 seeks:

| Variant | Late | Slowest, ms |
| --- | --- | --- |
| As it is | 22 | A failure |
| At most two outstanding requests per unit, and one per router | 21 | A failure |
| The archive starts with its true uplink, and is not measured | 0 | 1,519 |
| Routers remember its uplink, tell it at its registration, and measure it 4 s later | 4 | 3,835, behind a wiped router |
| That with the memory in directory snapshots, on a later commit | 5 | 2,631 |

The last two were not adopted. In `uplink_estimate.rs` an archive's estimate never exceeded 0.30 to 0.36 of its uplink before its restart, for a reason that was not traced. The restarted
archive was then paced at that rate, where a new measurement finds 0.96. Trace that first. The holder should then store its own estimate in `TabConfig::uplink_kbit_s`, which no program sets.

**A remembered estimate, tried again.** If the simulated archive starts with its own last estimate, 19 instead of 88 of 3,344 seeks are late (downtimes of 16.2 to 23.7 s). The others, of 2.0 to 3.3 s, are in runs with
a downtime of 19.2 s or more, and by the arithmetic above at least one of the two at 20.2 s must be late. It was not built: the estimate needs a file that archives do not write, and a later measurement that no message can request, since
a machine may have moved. [Single blocks and fewer copies](../cold-seek-tail.md) do not help: 83 were late before them.
