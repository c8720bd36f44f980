# No film rests on one store by default

## The problem

Three tests and an audit showed one store standing in for all others. Any bucket counted as two archives, so 5 to 7 of 9 titles left tabs that had
space for them. A bucket with 100 of 104 objects zeroed stayed complete. The shared token sufficed to enroll nodes whose receipts evicted last replicas.

## Who may say that a store is redundant

| Option | Result |
| --- | --- |
| An option of `archive` | Rejected: whoever has the token could still say it |
| A key in `router.toml` | Rejected: routers could disagree, and the gate runs on each |
| No declaration at all | Rejected: a cluster whose catalog exceeds its tabs would have to pay for a second bucket |
| A logged command of the operator | Chosen. It survives a restore, and every gateway applies it at once |

That left two nodes that the token enrolls. A last replica now needs every enrolled archive instead of any two, so an archive that the operator runs
always has the pack too.

## Approval

A cluster without an archive of its own stayed exposed. Its routers see the same messages from two nodes of the operator as from two of a stranger with the token, so the operator must act.
These options were compared on paper, and only the last was built.

| Option | Result |
| --- | --- |
| Trust the nodes that enroll before the first upload | Rejected: no command for a launch, but a partner who gets the token first is trusted twice without anybody's decision |
| A token for each node | Rejected: two tokens can still leak together, and the same step changes for every operator |
| Trust nodes on a router's machine | Rejected: behind a proxy, that is every node |
| Count an unapproved node for nothing | Rejected: every cluster with one archive would refuse uploads until the command, although no last replica is at stake |
| **A logged approval, which only backing needs** | An unapproved pair counts as one archive, and still lowers the target to two |

Requiring the approval only for the eviction of a last replica was the first idea, and too little: a backed pack's first replica is worth so little that it is not replaced on full
tabs, and not at all with `"demand"`. The upgrade approves the enrolled nodes, in the log, because they may have the only copies already.

## Damage that nobody has read

| Option | Result |
| --- | --- |
| Only sample faster | Rejected by calculation: 3.9 million packs take 22 hours at 50 a second, during which they count |
| Mark every pack unavailable until it is read | Rejected: the directory keeps few exclusions of one node, so intact sole copies would become unreadable |
| Probation | Rejected: the archive would get no copies, and its sole copies would count as lost |
| A flag, while a survey runs | Chosen. The archive counts only for packs without another copy, and still serves and takes copies |

The survey reads packs in a random order without repetition. With repetition, repaired packs would dilute the failures and end it early. In the order of
serials, one damaged title would look like a damaged store.

On real processes, the zeroed bucket had been rewritten after 45 s, and 120 objects in a cold storage class after 30 s.

## Damage in part

The first survey read one block of each pack. That was a wrong guess: what matters is the share of damaged packs, and a quarter of each object zeroed
failed only a quarter of the samples. The survey then ran out of packs, and cleared the store.

| Option | Result |
| --- | --- |
| Further rounds of single blocks, until 256 pass in a row | Rejected by calculation: repaired packs dilute the failures, so about 4% stay damaged, and one bad block in 128 never reaches the threshold |
| Whole packs only after corruption, or for a directory | Rejected: a bucket's read counts only after it has failed twice, so the special case saved little |
| Whole packs after any fault | Chosen. An exhausted list then proves that every fault is known. One bad block in each pack is found too |
| Store the flag for a restart | Rejected: a failing store may not keep it |
| At a start, sample one block of 64 packs | Failed: [a restart cleared](bugs/restart-forgets-damaged-archive.md) a store with little damage in each object. A start now reads whole packs too |
| Eight reads of 1 MiB at a time | Failed: [seeks took 3.7 s](bugs/survey-delays-seeks.md) at 20 Mbit/s. Only the first block of a sample is now read concurrently |

Probation and the flag had also contradicted each other: the flag lets an archive take copies, and two challenges of cold packs took that away. A reported fault now leaves
the archive to its survey. A node that lies needs the token, and could already call each challenged pack corrupt.
