# Repair from a bucket starved seeks

**Found by** an independent model-run test of storage, with a mock bucket.

**Symptom.** Empty tabs were refilled from an archive that read its bucket at 30 Mbit/s. 10 to 14 of 16 seeks failed or took over 2 s.

**Cause.** Priorities applied only to the archive's send queue. Every read of repair started its GET at once, so a seek got one TCP flow's
share among dozens, or joined a repair's request and waited for the blocks before its own.

**Attempt** (182d1fa6). Repair's GETs wait in a queue (`repair_gate.rs`). Beyond two of them, repair has only as many bytes in flight as it received in the
last half hedge delay, and while another read is older than that, it has one GET. Other reads join no request of repair. Time in the queue
does not count against a record.

| One run each, on a loaded machine | Before | After |
|---|---|---|
| Seeks over 2 s, of 16, at 30 Mbit/s | 10 (worst 16.8 s) | 0 (worst 1.8 s) |
| Repair of 76 MB at 30 Mbit/s | 26.5 s | 26.9 s |
| Repair of 76 MB at 1 Gbit/s | 4.9 s | 5.6 s |

**Its cost.** Repair starts more slowly, and runs few GETs at once if the bucket limits each connection's rate. A range that a viewer and repair
read together is fetched twice. PUTs and downloads still compete with seeks as equals.

**Undone.** An independent model-run test used a bucket with 100 ms of latency and 1 MB/s per connection. A refill that had taken 9 s took 103 s,
and beside three viewers reached 21% in 152 s, with 94 failed copies. The gate never admitted a third download, however idle the link was. Slow repair
risks data, so the change was reverted. A gate would have to raise its limit while the total rate rises.

**Fix.** No limit on repair. While a seek's read from the bucket is older than 200 ms, repair's reads are aborted, and they resume from the bytes that
have arrived (`preemption.rs`). Each second in which repair runs earns one second of such a pause, up to 8 s, so a bucket that is slow for another reason
halves repair's rate at most. In one run of the script on a loaded machine, none of 16 seeks was late: 735 to 1,528 ms.

**Cost.** A pause closes the connections of repair, and each read that resumes is a further request. Playback and PUTs still share the link with repair as equals.
With the bucket of 1 MB/s per connection that undid the first attempt, every pack was on a tab after 19 s beside three viewers, and none of 74 seeks failed (one run).

**Tests.** `repair_yields_to_slow_seeks_but_keeps_half_of_the_time`, and on real processes `bucket-repair-starves-seeks.py` and `slow-bucket-connections-delay-refill.py` in
`tests/known-bugs/history`. The first script was deleted with the fix, and is back unchanged. In three runs on four reserved cores its slowest seek took 0.9, 1.0 and 1.8 s.
In one run at low priority with a load of 80 on 32 cores it failed, with one seek of 2.3 s.
