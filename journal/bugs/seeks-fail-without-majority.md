# Without a majority, seeks failed at a router that reached the viewer and every tab

**Found by** an independent model-run test with a recorded history.

**Symptom.** Router 0 could not send to the other routers, router 2 received nothing, and the viewer could not reach router 1. In about one trial of five,
every seek failed with "no replica is readable: 0 known".

**Cause.** Router 1 reported router 0 as dead 260 ms before router 0 noticed anything. The tabs closed their sessions with router 0, which took each close
for a departure and removed the tab from its directory. When router 1 lost its majority too, the tabs came back as standby sessions, which register nothing.
The first guess, that no tab relayed heartbeats, was wrong: the logs show sessions with both routers.

**Options.** Only the last was built.

| Option | Assessment |
| --- | --- |
| Of two degraded routers, the lower ID becomes the gateway | Passes the script, and fails for a viewer who reaches only the other |
| A standby in another partition always becomes the gateway | With three partitions, every tab registers again every 2 s |
| The router infers a failover from the silence of other routers | After a one-way cut their heartbeats arrive until TCP's window is full |
| **The tab announces the failover before it closes** | One message. The entry then stays for the usual 5 s, and for as long as tabs relay the other router's heartbeats |

**Cost.** A new session message. A dishonest tab can postpone the repair of its replicas by 5 s with it, against 3.5 s by going silent.

**Remaining.** A tab that first registers during such a split is known only on its gateway's side.

**Tests.** `tab_announces_a_failover_before_it_closes_a_gateway_that_is_reported_dead` and `tab_that_announces_a_failover_stays_in_the_directory_after_its_close`.
On real processes, `tests/known-bugs/record/seeks-fail-without-majority.py` failed in 2 of 2 runs before, in the third and fourth trial, and held in 6 of 6 runs of 8 trials after.
