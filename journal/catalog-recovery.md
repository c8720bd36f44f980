# One comparison decides which copy of the catalog survives

## Problem

0.3.0 had five ways to choose between two copies: routers compared log lengths and counted voters, archives compared terms, a
retirement flag stood for "discarded", two files on the operator's machine listed keys, and a MAC was required in some clusters
only. Four open bugs were regressions or remainders of fixes to these:
[lagging-voter](bugs/lagging-voter-displaces-current-catalog.md), [repeated-retirement](bugs/repeated-retirement-does-not-discard.md),
[readmitted-archive](bugs/readmitted-archive-stays-listed.md) and [archive-token](bugs/archive-token-stops-delivery.md).
Each inferred the operator's intent, or a copy's content, from something else.

## Rules

A copy is replaced only by one that has, or explicitly discards, each of its commands. `Summary::compare` answers that from the
other copy's head: its last command's term ID, index and time.

| Rule | Where |
| --- | --- |
| 1. A follower accepts a leader's entries only after a verdict on its log | `raft/replacement.rs` |
| 2. The leader compares every router and archive, and logs conflicts | `raft/conflicts.rs`, `archive/comparison.rs` |
| 3. `DiscardHistory` allows overwriting. An exclusion only suppresses the conflict of older commands | `catalog/src/conflicts.rs` |
| 4. Without stamps, a start awaits the voters, the archives and, with under five voters, `router_urls` | `raft/recovery.rs`, `raft/term.rs` |
| 5. A restore ends on a copy that covers every expected archive | `catalog/src/restore_plan.rs` |
| 6. Only a signed position stops delivery | `archive/comparison.rs` |

An exhaustive model of three routers and two archives came first. It held in 37 million states, and rejected two drafts: an
exclusion that allows overwriting loses commands when two leaders exist, and one without a time hides a conflict after two restores.

## Options

These were compared on paper, and only the chosen ones were built.

| Question | Option | Result |
| --- | --- | --- |
| What a node reports | Its whole summary | It grows with every term, and must fit a header and a file name |
| | **Its head** | Enough, because times increase along a log: a head that is older than an exclusion cannot include it. A discard then covers one term, so a second node that stopped in an earlier term of that log conflicts again |
| An archive's signature | A second object per file | Two bucket writes per command, and no atomicity |
| | **In the file name, as base64 and without the signer** | Fits 255 bytes. Hexadecimal does not. The router tries each recorded key |
| MACs of 0.3.0 | Reissue them at the upgrade | Needs contact with every archive |
| | **Accept them under the current secret** | An archive's first file after the upgrade is signed anyway |
| Rule 1 | A summary in every append | Unbounded bytes per heartbeat |
| | **One exchange per leader process and vote** | One more round trip after an election |
| A covered follower with diverged entries | Send a snapshot | Raft ignores a snapshot that is behind the follower's committed index |
| | **It moves its files aside and reopens** | Reuses the path of a replaced disk |
| Former routers after a restore | Exclusions | Unneeded: their history already differs, so they exit |
| The operator's saved summary | The restore must cover it | A command that was reported as not archived, or a wrong confirmation, would block every later restore, with no option to accept that |
| | **It names further archives to await, and retired ones that are no source** | Every archived command is on one of those |
| Replacing that file | Only with a summary that covers it | After `--backup-only` or an exclusion nothing ever covers it |
| | **Also with a later head** | Depends on clocks, but only to choose which archives are awaited |
| A plain retirement of a conflicting archive | Leaves the conflict | It would succeed, and routers would still refuse sessions |
| | The command line sends an exclusion, as in 0.3.0 | Built first. The operator may not have seen the conflict, and a revoked link then played after "Retired archive" |
| | **It is refused without `--force`** | One more option for a stopped archive, which a running one already needed |

## Costs and limits

- A command is confirmed only after most voters have applied it, because a follower's head omits its unapplied entries. That adds a
  round trip and a follower's flush to each command with several voters. With three routers on loopback, the median `member add` took
  45, 34 and 42 ms with 0.3.0's release build, and 39, 42 and 48 ms with this change's development build, in alternating runs on a
  busy machine. The next command after a leader's death took 1.3 to 1.9 s, and 1.3 to 1.5 s. Distant routers were not measured.
- A rebooted cluster with under five voters waits for a URL in `router_urls` at which no router runs.
- One returning router with unknown commands stops delivery until the operator chooses. 0.3.0 moved its files aside.
- The revocations on an unlisted or skipped archive are not enforced if its position is from 0.2.0 or from an unknown secret.
- Routers serve until an archive that their catalog does not enroll connects, and two rebooted voters of three still wait.
- Diverged bookkeeping entries are found by the hashes from the last applied entry on. Earlier ones are left to the row digests.
- The rules of schema version 4 stay in `former_retirements.rs`, because replicas must replay its logs to equal rows.

## Mistakes in the first version

A replaced follower first reopened as an empty disk. If a returning router covered two wrongly confirmed voters and won the
election, it replaced both at once. Most voters then had empty directories, which blocks every election until a restore.
Nothing was lost. `router_that_covers_a_wrongly_confirmed_majority_replaces_their_catalogs` showed it. A replaced router now records the end of the
leader's log, and counts as emptied only if no router that answers has reached it.

A bootstrap must count as proven, or the first router would await the others in `router_urls`. It first wrote an ordinary stamp.
The packaged bootstrap runs as root before the router's user owns the directory, and that user can neither read nor replace root's
file in `/dev/shm`, so every restart would have counted as a reboot. A bootstrap now leaves an empty file that is named after the
directory's marker, which the first start turns into a stamp.

## Finds of an independent test

A model-run test on real processes found five faults. The first came from random removals, readmissions and rollbacks, in 4 of 8
runs of about 25 reboots each.

| Find | Cause | Fix |
| --- | --- | --- |
| After a rollback to before `routers add`, the cluster kept serving without the commands of the readmitted router | The leader rejected that router as removed, and it exited before the next probe | A registration carries the head, which the leader compares before it rejects a removed router |
| After a wrong confirmation and `routers remove 2`, a reboot with router 2 stopped the cluster, and `/ready` advised `catalog discard 0` | Its higher term set the others' bound and won the election. The exclusion applied only to a leader's comparison | A log that the catalog has given up sets no bound and gets no vote |
| A reboot after a restore awaited a router that had been removed before it | The restore freed the removed IDs, and their URLs with them | The URLs stay removed until a router has one again |
| With a trailing slash in `router_urls`, a reboot awaited a removed router | URLs were compared as text | They are normalized. Another host name for the same router still needs an edit of `router_urls` |
| Without a leader, a returning router with a longer diverged log counted its catalog as current | It compared the voters' log lengths. The core still refused sessions in both runs, because of its view of the other routers | It must also cover their heads |

With round trips of 100 and 140 ms through a proxy, a command and a failover took as long as with 0.3.0, within 0.5 s.

## Evidence

`crates/core/catalog/tests/recovery` runs 1,500 seeds of 200 steps on real catalogs, and checks each decision against the plain sets
of commands. A run has 13,322 rollbacks, 2,137 wrong confirmations, 3,497 conflicts, 6,951 exclusions and 3,164 repeated restores.
Each of seven deliberate defects is detected by seed 69. Three temporary changes of the product's comparison and
restore plan each failed it too. Raft is atomic in it, so real processes test the exchange of rule 1.

Its first run failed at seed 836 with a stale leader, and the invariant was wrong. A "rollback" to a later snapshot can bring back
commands that no router had at an earlier election. Two proven voters cannot know of them, and the comparison then reports a
conflict. Such commands are now exempt from that invariant, but not from the one against overwriting.
