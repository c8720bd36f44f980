# Wall clocks in the catalog's log

## Problem

Each entry carried its leader's wall clock. Three decisions compared such times: which links `--revoke-since` revokes, whether an
excluded node's head predates its exclusion, and whether a catalog supersedes the operator's saved summary. A head's time never
decreases, so one command under a fast clock affected the log for as long as the clock had been ahead.
[Two](bugs/revoke-since-trusts-leader-clock.md) [bugs](bugs/clock-step-voids-exclusion.md) showed that with one wrong clock of three.

## Options

These were compared on paper, and only the chosen ones were built.

| Question | Option | Result |
| --- | --- | --- |
| Exclusions | Positions alone: ignore a head unless it includes the exclusion | A node reports only its head. And two restores of one backup have no order by position: the [model](catalog-recovery.md) rejected that draft, because it hides the second one's commands |
| | Exclude every head of an earlier history | Hides a node that was excluded, backed up, readmitted and then not awaited by a restore of that backup |
| | **A restore excludes its skipped nodes in the histories that it ends** | Needs no clock, and no later command can be in those histories. Times remain for other branches |
| The saved summary | Always replace it | A restore of a wrong backup would erase the list of the later archives |
| | **A restore continues after its time** | The file acts as a logical clock between branches |
| An entry's time | Refuse commands while the leader's clock is off | One wrong clock stops all changes |
| | The median of all clocks | Follows the delay of responses, also while all clocks are right |
| | **The leader's, unless most routers agree within 60 s on another** | Nothing changes in a healthy cluster. Each response between routers carries its sender's time |
| `--revoke-since` | Refuse if the operator's and the leader's clocks differ | The command is urgent, and the difference may be anywhere |
| | **The earlier of both times** | Errs toward revoking, which `member add` undoes |
| Rules that change | Apply them to the whole log | Replicas that stopped at different entries of an earlier release would get different rows |
| | **Log `RaiseSchemaVersion`** | One entry after an upgrade. Earlier versions each tied their rules to some new command |

## What still depends on a clock

- Of two restores that do not descend from each other, the later `catalog restore` wins, by its machine's clock. The loser's routers
  exit and keep their files. A restore that is still pending [waits instead](bugs/restore-yields-to-former-router.md).
- `archives retire --force` of an offline node covers its commands up to that time. If its clock was ahead of that, it conflicts when
  it returns, and the same command then gives up its reported head.
- One or two routers have no majority against the leader's clock.

A wrong order in the first two cases stops routers, and overwrites nothing.

## Wrong guesses

The record of a successor first named the history that it replaced, so that a directory with another catalog could start. A pending
restore changes its history with each adoption, so the record now belongs to the directory.

Raising a restored catalog's time *above* the saved summary's would have let `routers wait` replace that file before the restored
cluster had a single command. It is raised only to that time.
