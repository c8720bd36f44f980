# With three routers, a slow relay-only tab finishes no copy of a last replica

**Found by** an independent model-run test of recent changes.

**Symptom.** The only empty tab was relay-only, with a downlink of 1.5 Mbit/s. Two holders of a 6 MiB title closed, and the third
100 s later. With three routers the title was lost in most runs. With one router it stayed readable.

**Cause.** The tab's own copies fill its downlink's queue, which delays and drops the packets of both router sessions. A pong was overdue
after two unloaded round trips and 100 ms. With both pongs overdue, the tab connects to the third router, and `Sessions::add_session` closes
the overdue sessions. That ends the relayed reads and changes the gateway. The new sessions fare the same: the tab closed about 120 sessions
in a run, two every 1.5 s. With one router there is no replacement, so a session lasts until its ping fails, after 2 to 5 s.

**First, partial fix.** A tab that had a fetch and no working data channel allowed its pongs 1 s, the limit that a busy router may already ask for.

Runs on real processes in which the title stayed readable, all with three routers:

| Case | Before | 1 s only after a received slice | 1 s during a fetch |
| --- | --- | --- | --- |
| 1.5 Mbit/s, last closure after 100 s | 1 of 5 | 2 of 3 | 8 of 8 |
| The same beside two direct tabs of 200 kbit/s, closure after 70 s | 0 of 7, some with a later closure | 0 of 2 | 4 of 6 |
| 700 kbit/s, closure after 130 s | Not run | 0 of 1 | 0 of 3 |

**Failed attempt.** A margin that lasted 3 s from the latest slice did not end the loop once it had begun, probably because no slice then arrives.

**What remained.** At 700 kbit/s the tab still closed 29 to 63 sessions in a run; with one router it kept the title, in 1 of 1. While it
fetched, it noticed 0.9 s later that both of its routers were silent.

**Fix.** [A window on relayed copies](../relay-window.md), and slices that keep their session alive, replace the fixed margin.

**Tests.** `relayed_copies_delay_the_sessions_of_a_slow_downlink_by_under_a_second` (simulated) checks the cause, because the simulator does not
reproduce the loop of sessions. `keeps_a_router_while_it_delivers_slices_instead_of_a_pong` checks the liveness rule.
