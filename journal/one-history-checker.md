# One history checker

## Problem

The project had two checks of recorded histories. An audit found six exemptions in the older one, `check_history.py`, and an independent model-run test
wrote `record_generator.py` without them. The newer one lacked some faults and rules of the older one.

## Options

Removing the exemptions one by one would have rebuilt the newer checker's model of reachability and of failed requests a second time. The older one
was deleted instead, after its remaining parts had been moved.

| The older check | Now |
| --- | --- |
| Any fault excused a failed download | None does |
| Faults of most routers, or of any three tabs, excused a late seek | Only the lack of a running router that reaches the viewer and a holder |
| Any overlapping router fault labeled a served revoked link as a known limit | The label needs a router that the reply named, within 25 s after it last lacked a tab. The read is still a violation |
| One stalled upload or restore disabled the rules on orphans and quotas | An upload that keeps its lease excuses orphans, and its own member's quota |
| `relies_on_returns` excused two replicas | Only beside an archive, and if at least 55% of the tabs have had a fault |
| No archive was wiped during a restore | Any faults overlap, except two that replace routers' disks or two that replace stores |
| Moved: revoked edge tokens (ED1), blocked range ports, blocked new connections between routers, returning tabs' replicas (DU10), root secrets in nodes' files, 14 falsifications | |

Small quotas still disable the rules on replica counts, because evictions lower them by design. The simulator's sweep checks those cases.

## Review

An independent model-run review altered a real history, and found six rules that the first version had lost or weakened. All are back: the exit codes of reads,
the final state `safe`, the link's Merkle root, a served revoked link as a violation, the narrow excuse for orphans, and seeks beside a router that is not ready.
Such a router is now excused only from its restart until it is ready, or while most routers have a fault. `--falsify` still alters all events of a kind at once,
because one check of a history takes seconds.

## Two gaps in the newer checker

Seed 7104 had nine violations, and none was the product's.

- "The upload was in effect, and `undelete` restores it" matched the pattern for refusals. It now counts as a write.
- A first upload that ended "in effect, but not confirmed" left a title whose ID the record lacked. The generator now repeats it, as the message advises, which also tests that advice.
