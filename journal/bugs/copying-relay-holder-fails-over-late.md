# A relay-only holder that copies leaves two silent routers late

**Found by** an independent model-run test of recent changes.

**Symptom.** Both routers of a sole relay-only holder went silent. The first seek took 2.2 to 2.5 s (8 of 8), against 1.4 to
1.8 s before 0f09739f.

**Cause.** A regression of [the longer wait for pongs](relayed-copies-stall-with-three-routers.md).

**Fix.** The wait [follows the measured queue](../relay-window.md), so a copy that causes none does not lengthen it.

**Still open** if the copies fill the downlink. An independent model-run test measured the first seek after each failure, on real processes
at a load average of 45 to 85 on 32 cores:

| The holder's downlink | First seek | In 0.3.0 |
| --- | --- | --- |
| A download limit of 1 Mbit/s, so no queue | 1.1 to 1.7 s in 35 of 36 trials, and 2.02 s once | |
| The same, with nothing to copy | 1.1 to 1.7 s in 12 trials | |
| A link of 1 Mbit/s | 2.5 to 4.2 s in 8 trials | 2.3 to 5.5 s |
| A link of 3 Mbit/s | 2.0 to 3.3 s in 4 trials | 3.7 to 4.3 s |
| A link of 1 Mbit/s, with nothing to copy | 1.5 to 1.7 s in 4 trials | |

Eight further trials at 1 Mbit/s took 2.5 to 3.9 s. In four with a log, the tab tried the third router 1.7 to 2.3 s after the failure, and had
its session 0.24 s later. The margin for pongs is twice the last measured queue, although the copies' own queue drains once the routers are
silent. It is at most 1 s, so a shorter one would not suffice alone. The script now limits the link instead of the download rate.

**Test** (simulated, without a queue). `relay_only_tab_leaves_silent_routers_as_soon_during_a_copy`.

**Later change.** The margin now counts only what is left of the queue since the latest slice, which removes up to 0.9 s (`drained_queue_does_not_postpone_a_failover`).
The trials on real processes were not repeated, so the bug stays open.

**The rest was not the failover.** On real processes at 1 Mbit/s, the tab had its new session after 0.9 to 1.1 s, but first seeks took 2.7 to 6.3 s in 7 of 8 trials. Its copies resumed at once with their full
window, and delayed the reads and acknowledgements of the waiting seeks. Relayed copies now pause for 2 s when a session ends. First seeks then took 1.76 to 1.90 s in four trials. With two clusters on the same four
cores they took 1.23 to 2.20 s in eight, at 1 and 3 Mbit/s, and one was late. `relay_only_tab_resumes_its_copies_only_after_the_seeks_that_waited_for_its_failover` covers the pause.

Pinging earlier by the measured queue, and keeping the round trip while slices arrive, replaced working sessions at 700 kbit/s in simulation, and was not adopted.
