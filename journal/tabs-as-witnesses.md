# Tabs as witnesses of withdrawals

## Problem

Four known issues had one cause: a router cannot learn from its own disk that a later catalog exists. It then served revoked links
after a [rollback](bugs/rollback-hides-readmitted-router.md), an [abandoned restore](bugs/abandoned-restore-completes-alone.md), a
[restore elsewhere](bugs/former-majority-takes-restored-tabs.md) or a [split](bugs/known-w1-revoked-link-served.md). They were listed
as limits, but the proofs assumed that only routers and archives have state. A router that has restarted needs tabs to deliver anything.

## Rule

Routers sign a *checkpoint*: the catalog's history, and the position of its last withdrawal of access. Tabs keep the latest in
memory, and present it after each hello and to degraded routers.

| A router lacks a checkpoint of | It refuses | Until |
| --- | --- | --- |
| An earlier history | Nothing: a restore has chosen what survives | |
| Its own history | Viewers and owners. It repairs, and erases nothing | It applies that command, [relayed denials](relayed-heartbeats.md) reach the checkpoint's count, or the operator gives it up |
| A later history | All sessions | `routers confirm` |

A router without a majority also refuses viewers once no tab has sent it anything for a ping interval and a second. It could serve
only its cache then.

## Options

These were compared on paper and against the existing tests. Only the chosen ones were built, and nothing was timed.

| Question | Option | Result |
| --- | --- | --- |
| What tabs keep | The denials themselves | Only the revoked links would fail. But the set is unbounded, and a takedown or a removal can be undone, so each would need its own rule for ending |
| | The catalog's head | A message to tabs for every command, and a rollback that lost only uploads would stop delivery |
| | **The last withdrawal's position** | About 170 bytes. Clusters without withdrawals send one for each session |
| Where | On the tab's disk | Also covers tabs that restart with the routers, but adds a file to three kinds of store |
| | **In memory** | Volunteers' machines do not reboot with the routers, and one tab suffices |
| Who is told | Every tab, on every withdrawal | A canceled premiere of 30,000 tickets would cost 400 million messages |
| | Every tab within a minute | The rollback script kills the routers milliseconds after `revoke` |
| | **Eight tabs for each withdrawal and each tick** | A router that learns of a missing checkpoint passes it to the other routers |
| When a tab presents it | To its other router, at once | A healthy follower applies the command milliseconds later, and would refuse seeks in between |
| | **After a hello, and to degraded routers** | A healthy router also ignores one from its leader's own term, because a new tab can be ahead of a distant follower during a mass refund |
| What follows | A logged conflict with its own `catalog discard` | Every documented way of giving up a log would need a second command |
| | **A wait, which `routers confirm`, `catalog discard` and `archives retire --force` end** | They give up all checkpoints of their history that are dated earlier. A confirmation during the wait names the checkpoint, so no clock blocks it |

## Mistakes

An isolated router first refused to open titles too. A viewer then waited before it tried other routers, and a seek of sweep seed 765
took 2.4 s. It now refuses only locations, and a viewer checks its routers on that refusal.

A router without a majority that was only the standby of its tabs heard from them once a minute, and so refused every second
seek of a test, which then took 1.15 s instead of 0.05. It now pings one before its timeout.

The first version kept the tabs at a router that lacked a later history, as it does within one history. An independent test showed
that former routers then take all tabs from the restored one, whose titles become unreadable.

## Limits

- A router that is cut off *together with tabs* sees exactly what it would see if the other routers had failed, where seeks must work.
  It serves revoked links until any of its tabs reaches a current router. A viewer can pose as such a tab.
- A router that was paused serves until its first tab or router tells it otherwise.
- A checkpoint under an unknown `cluster_secret` is as easy to invent as an archive's position, so it
  [does not help](bugs/unverified-archive-revives-links.md) there.
- After the operator gives up a checkpoint that was dated ahead, later rollbacks go unnoticed until that date.
- A router that lacks a withdrawal refuses all links, also while it is the only one left. A right answer wins over availability.
