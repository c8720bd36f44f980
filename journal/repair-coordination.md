# Who decides what in repair

## Problem

Twelve routers start 4,800 copies per second on tabs that have 3 to 20 slots each. In a nearly full cluster a slot must be refilled
at once, and the most endangered pack must get it.

## Options

These were compared on paper, and only the last was built.

| Design | Objection |
| --- | --- |
| The coordinator picks any tab from the directory | Twelve coordinators see the same free slot, 100 ms late, and all take it. Slot counts triple the replicated changes |
| The coordinator places only on its own tabs | Gateways' free space differs by about 2%, which is the whole margin |
| **The coordinator picks a gateway by advertised credit, and the gateway picks the tab** | One more hop, which shares the batches of the directory stream |

The backlog waits at the coordinators, ordered by urgency, and each gateway queues only about 0.3 s of work. At full scale the busiest
router handles 6,077 control messages per second.

A tab sends its whole inventory at each registration instead of a digest. It is about 1 KB, and it also corrects the replicas that
missed the failed gateway's last batch.

## Faults that tests found

| Fault | Fix |
| --- | --- |
| A router that could send but not receive made all others believe in a partial partition, so all declared themselves degraded | Heartbeats list the routers that are live, besides those that are heard |
| Tabs whose gateway and standby failed together were replaced before they noticed | A grace period of 20 s in that case |
| The preference for a distinct gateway sent a pack again and again to one whose tabs all held it | After a rejection, any other gateway is preferred |
| Space freed for a last replica was taken by a third one, and eviction always chose the same pack | The space is reserved, and the choice is random |
| A restarted router coordinated as soon as it reached a majority, without the other gateways' tabs. Half of 8 seeds of `faults.toml` with only that fault copied 20-840 MB of 4.9 GB | It waits for every router that the others list as live |
| Two coordinators of one pack shared an order, and one waited forever for its outcome | The displaced one is told, and old placements are sent again every 20 s |
| With 4 million packs and an empty directory, building the queue outlasted the router timeout, which restarted it everywhere | The scan is evaluated in batches. Only real processes showed this, since simulated CPU time is free |
