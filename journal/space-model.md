# One model of space

## The problem

Eviction offered one replica per pack. The headroom subtracted totals and assumed that evictable replicas were spread evenly. Admission derived a third
figure from the required bytes, and an upload's confirmation a fourth from counts of open tabs. Seven bugs came from their differences.

`sweep` had missed them all, because its uploads are small and its tabs equal. Five new profiles size their uploads by the reported headroom. On the
code of 0.4.0, 43 of 100 seeds failed: 28 refused an upload within the headroom, 18 relied on a damaged archive, 6 left a pack in one network, and 1 evicted in vain.

## The model

`SpaceModel::value_replica` gives each replica a value by its position in the holders' secret order. The evictor compares it with a waiting copy's risk.
Each gateway sums, per tab, the replicas that give way to an upload. The headroom, admission and confirmations use those sums. A gateway examines at most
2,048 replicas a second; exact sums would have to follow each change of an archive through millions of packs.

All figures are failed seeds of the new profiles, simulated.

| Step | Failed |
| --- | --- |
| Free and evictable bytes per tab, and a third of a daily limit | 11 of 300, all among the 60 with daily limits |
| A tab keeps a tenth of its limit for sending | 10 of 300 with daily limits |
| It offers a quarter of the rest, so that placement also gives it less | 9 of 500 with daily limits |
| The four changes below | 6 of 1,500, of which 1 with daily limits |

- **Free space is used first.** Three empty tabs and two evictable ones hold 3 units and not 5, because the two are left alone at the end. The headroom
  now counts the free space, and then the evictions with what remains of it.
- **Evictions came in bursts.** One tab deleted 7 replicas and could take none. Its gateway now counts unused evictions against its limit.
- **A limited tab paused while it sent,** which removed all of its replicas. It is now a source only for packs that have no other.
- **Eight futile requests starved a ninth.** Endangered packs now take turns. Shuffling all requests was wrong: gaps that two evictions open for one
  long pack went to short ones.

Five of the last six failures are uploads of nearly all of the headroom on four to seven tabs, whose smaller ones filled first. Only
`max(3 × third largest, total − two largest)` is guaranteed for any placement, which is 60% of five equal tabs, so the estimate stays. In the sixth, a limited tab paused.

Beside two archives, volunteers sent 2.100 and 2.323 GB an hour against 2.095 and 2.321 before (`returning-fans` for 2,400 s, seeds 21 and 22, simulated).

Three more bytes in every tab's status moved one simulated premiere's p99 from 900 to 936 ms. With one byte it is 900 again.

## Small tabs fill first

The guess that those five were bad luck was wrong. A coordinator prefers a gateway that the pack does not use yet, so a tab that is alone at its gateway gets every pack until it is full.

| Option | Result |
| --- | --- |
| Report only the guaranteed bound | Rejected: it refuses 40% of what five equal tabs hold |
| Give each pack the two emptiest tabs, when space is tight | Rejected by calculation. It is optimal with exact figures, but loads are a second old: four tabs of 30 packs then hold 30 instead of 37 |
| Evict another replica of the upload | Rejected: its receipt may have been counted, and the pack that loses it may find no space either |
| Move another replica of the upload to a tab with space | Chosen. It needs no prediction, and reuses the handling of an excess, so the replica is deleted only after three others pass |

A move exists whenever placement is the cause: the tab with space lacks some pack of the upload, and one of that pack's three holders lacks the waiting one. Saved packs never move for an upload.
Five of the six seeds passed with it, and in the sixth [a tab paused](bugs/upload-pauses-limited-tab.md). A later seed showed that a slow move outlasted the upload's wait for space, so a move's bytes count as evictable.

Further seeds showed two older faults that kept a pack at one replica: [starved tasks](bugs/holders-gap-starves-last-replica.md), once in 1,500 seeds, and
[evictions that cancel each other](bugs/concurrent-evictions-cancel-each-other.md), once in the next 3,000.

## Concurrent evictions

A witness used to refuse its deletion for 5 s, in its gateway's memory. Now the tab invalidates its nonces when it becomes a witness. Take the successful
deletion with the latest nonce: its witnesses were challenged after that, which invalidated every earlier nonce on them, so they all remain. That needs no timing and no common view.

## Two dishonest holders

The second of three unarchived replicas can give way in place of the third, so two dishonest holders get the honest one evicted in two orders of three.

| Option | Result |
| --- | --- |
| Only the last gives way | Rejected. With three tabs, a pack then stays on one beside packs with three, and one closed tab loses it |
| Receipts instead of challenges | No gain: a dishonest tab can discard afterwards |
| Evict the last anyway, and move other packs until one has a usable last | No gain: it ends with another pack on the same two tabs |
| Rotate the order | Worse: a patient pair gets all three orders |

Routers cannot tell which of three tabs is honest, so making space on one always leaves some pack with the other two. The rule stays, but only where
the third already has the endangered pack. Nothing that a tab states or refuses lets it be skipped. A dishonest third can thus expose a pack only in exchange for the space that one of its own sole packs needs.

**No rule can do both.** Take three full tabs, of which one is large and has every pack, and two share a quarter of the packs. Each other pack needs a second replica, and only the small tabs can
make space for it. If no pack may stay at one replica beside one with three, every shared pack must leave a small tab. Let the large tab and either small one be dishonest. Both worlds send the routers the same
messages, so in one of them the honest tab gives up at least half of the shared packs. The secret order alone gives up a third, and leaves another third at three replicas beside packs with one.

These further options were examined on paper:

| Option | Result |
| --- | --- |
| Evict only the last, and [move](#small-tabs-fill-first) another pack to its tab | No pack can move to a tab that has all |
| Let a holder that has refused an eviction never be skipped, to reach that half | No gain: it can go offline instead, and a read-only tab's packs would get no space |
| Evict only once the honest tab has downloaded the endangered pack | No gain: a gateway already evicts nothing from a tab whose gap could hold that pack |

The last row also bounds the harm. Each eviction from an honest tab is followed by a copy to it, so the number of packs that it protects does not fall. The pair changes which packs it can destroy, and not how many.
