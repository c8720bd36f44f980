# Evicting a replica out of the secret order

## Problem

When the tabs held just over two replicas, a pack could stay at one while another had three ([locating-ahead.md](locating-ahead.md)). Sweep seed 32315 no longer showed it.
With half of its tabs closing, 1 of 120 seeds ended that way, with no copy or deletion in its last 40 s.

The gate let an unarchived pack lose only the replica of its last holder in the secret order. If that tab also had the endangered pack, its space was of no use, and no other
replica could give way. A constructed cluster of three full tabs shows this for one choice of the sole holder, and is now a test.

## Options

| Design | Verdict |
| --- | --- |
| Evict the last replica anyway, and let other packs move through that gap | Each move needs a copy and another eviction, and the free space is reserved for endangered packs |
| Let any holder lose its replica | The first one is what makes concurrent deletions safe under any views |
| **Let the second go, with the first and the third as witnesses** | Chosen. Another coordinator may evict the third at the same time, so a witness of an unarchived pack refuses its own deletion for 5 s, as an excluded replica already did |

## What remains

Five other seeds of those 120 ended with one endangered pack and none with three replicas, although the quota had room for 2.07 to 2.14 replicas.
Their tabs hold five packs each, and in the two that I looked at, 5 and 8% of the quota was free in gaps. No pack fits such a gap, so this is a lack of space, which the checker reports as a violation of P7.
A real tab holds about 256 packs, so its gap is under 0.4% of its quota.
