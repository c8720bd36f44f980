# Seeks on a downlink of 1.5 Mbit/s are late (open)

**Found by** a benchmark in Chromium. This entry has only what the simulator shows; [another](../slow-link-stalls.md) has the stalls on real processes.

**How it shows** (simulated): With seeks that interrupt playback, 2 of 1,170 take over 2 s. Such a seek has about 200 KB, for which the link needs 1.2 s.

**Causes:** The reply waits for up to 350 ms behind the canceled playback. Then the session's BBR keeps the rate that it measured beside that playback, 25 to 40% of the link in two traces, while open channels idle.

**Partly fixed:** Copies waited until the seek lagged the link by 128 KB, because a retransmission may hold back that much. At the time of a delivery, 64 KB now suffice. The two seeks fell from 2,127 and 2,694 ms to 1,827 and 2,306.
Another seed got a late seek, whose reply took 446 ms, so the count did not change. With 32 KB, 4 were late.

**Tests:** `seeks_that_interrupt_playback_are_in_time_on_the_slowest_link` failed without that rule. The same with other seeds is expected to fail: on a later commit, 5 of 1,475 seeks were late, in 4 of 30 seeds.
