# Seeks when no partition has a majority

## Problem

In a split, peers gather on the side with a majority. If one more router fails there, every router is degraded, and nothing tells a viewer
where the tabs are. Simulated seeks then took 2.0 to 3.5 s: `crates/dev/sim/tests/split-and-partition.toml`, and sweep seeds 765, 910845, 920316,
932957 and 933084. Traces (`blindcast sim --log blindcast_sim=trace`) showed these causes.

| Cause | Change |
| --- | --- |
| A new session closed every session with an outstanding ping, even one sent 41 ms before on a 70 ms path. That was the session with the tabs | A degraded newcomer closes a degraded session only if its ping is overdue |
| An attempt that hung on the failed router blocked the next one for 2 to 4 s | Attempts are hedged while a read lacks holders, or the only router reaches no other |
| A router of the same partition replaced the standby | Each session records its partition, and only another partition replaces it |
| A degraded gateway that received nothing stayed the gateway for 2 s (seed 910759) | A standby that answers takes over |
| The messages of a router that received nothing counted as answers to pings, so a tab stayed with two of them for 4 s. A viewer kept such a gateway and replaced its standby (seed 941756) | Both routers are pinged, and only a pong shows that an isolated router receives |
| A near router without a route refused the same units again and again, while the distant one had a route | Each refusal makes that path costlier |

The changes were measured together, not alone. The slowest seek of the scenario file fell from 3,052 to 863 ms, and all those seeds pass.

## Not built

Peers could rank partitions by size and all move to the largest. That moves every tab twice when a router fails briefly during a split,
and a viewer would still have to search for the largest one.

## Other causes that the sweep found

| Seed | Cause | Change |
| --- | --- | --- |
| 910284 | A router's fill of one unit waited for a holder that had departed silently. Only a path that had delivered could take a unit over, and no other had a unit | An idle holder may take over a late unit |
| 932061 | The receive window allowed one unit, which a slow cache held for up to 1 s | A starved seek ignores the window |
| 932860 | A router with a stale catalog copied a deleted title back to tabs. They moved to a current gateway, where no holder changed, so nothing collected the packs | A registration has its retained packs evaluated |

That window can still make a slow cache deliver a seek unit by unit without starving it: seed 962813 took 2,045 ms. Lifting the window after 1 s
was tried and not kept. The seed then had no late seek, but its premiere stalled for 1.03%, and other changes of the same build may explain either.

Seed 910461 is open too. During a split, its seek to hot content gets almost nothing from caches, routers or the one holder that it asks for over a
second, and its gateway then fails. It takes 2,579 ms. The cause of that first silence is not known.

## A silent router across the split

In sweep seed 23000573 both routers of a viewer were on the smaller side, and its one attempt across the split went to a router that was cut off too.
It tried another only when a seek starved, which took 2,186 ms. A peer now starts both replacements at once; it needs both sessions anyway.
That seed passes, but the profile as a whole gained nothing: 4 of 300 other seeds have a late seek before and after, the slowest 2,817 ms before and 2,166 ms after.
