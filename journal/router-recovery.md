# Routers that return with an empty or old disk

## Problem

Raft assumes that a node remembers what it acknowledged. Take three voters: a title is committed on the leader and on A, while C
is down. The leader stops, and A returns with an empty or older disk. A and C elect C, and the title is gone, although its
owner was told that it was saved. Pack serials would then be assigned twice.

The same argv must also work after an ordinary restart, and a restart of all routers must end with a leader.

## Options

Only the last two were built; the others were rejected on paper.

| Option | Why not |
| --- | --- |
| A new Raft identity for an empty disk, which rejoins as a learner (the starting design) | Does nothing for an old disk, which has the old identity on it |
| A new identity at every start | After a restart of all routers no old voter exists to admit the new ones |
| A boot counter that peers remember | Misses a copy taken during the last boot, and the peers that know may be the ones that are down |
| Never vote after a start until all other voters or a leader have answered | Safe, but one dead voter and one restart then stop a three-router cluster for good |
| That rule, with a timeout for a disk that looks like the original | The first release. It lost commits after a volume rollback; see below |
| **That rule, with a timeout only for a log that a witness outside the volume vouches for** | Chosen |

With the chosen rule the Raft ID is simply the router ID, and no membership change is needed. A starting router is silent until
it has an upper bound of what it may have forgotten: the log and vote of a leader that a quorum confirms without it, or the
maximum over all other voters. It takes entries at once, but campaigns only when its log has reached that bound.

## Telling the original from a copy

1. First version: the log file stores its own inode and creation time. That detects a replaced file, but not a backup copied
   over the existing one, which keeps both.
2. Comparing ctime with mtime would detect `cp -a`, but not `cp`, and a `chown` of every router would stop the cluster. Not built.
3. Now: the log names an empty marker file by inode and creation time, and the router replaces the marker at each start and
   within 2 s of each log change. An old log names a marker that was deleted, and restoring that marker gives it a new creation time.

If a majority of the voters is unverified, no bound exists. We considered skipping serials and continuing automatically, and
decided against it: a missing mount at boot looks the same, and continuing would fork the history. The routers wait, and name
the two commands that resolve it.

## The rollback of a whole volume

A volume snapshot restores the marker too, so the first release voted after 3 s and documented the risk. A test that keeps the
inodes through hard links showed the loss on that release: the rolled-back router and a lagging one elected a leader without the title.

No evidence on the volume can help, and with three voters neither can the survivor: the two others may have committed without it.

| Option | Why not |
| --- | --- |
| No timeout at all | Every crash or upgrade beside a dead voter would need the operator |
| The boot ID, or the mount's ID, in the log | `zfs rollback` changes neither |
| Assume that at most one voter is rolled back | Helps only with five voters, and trades a promise for a guess |
| A witness with the marker's name | The marker changes every 2 s, so the last 2 s of commits stay exposed |
| A witness with a write counter | After a rollback and new writes, two different logs reach the same count |
| **A random stamp per log transaction, copied to `/dev/shm` before the acknowledgement** | Chosen. One 16-byte `pwrite` per flush |

The log keeps its last two stamps, because the process may end between the commit and the copy. A witness that matches neither proves
a rollback, and the router then neither votes nor serves until it has caught up.

A reboot leaves no evidence. The router then needs a leader, all other voters, or `routers confirm`. That command goes to the running
router and is kept in memory: a confirmation on disk would itself return with a snapshot. The router repairs meanwhile.
We chose that over silence, because with two of three routers waiting, repair would stop and films would be lost within the hour.
It cannot order a wrong deletion, because a pack
that an old catalog has removed is removed in every later one.

## Evidence

Three tests in `crates/apps/cli/tests/routers/damaged_disks.rs` stage the scenario above on real processes: an empty directory, replaced files and
overwritten files. With a seeded bug that treats every disk as the original, the first two (all that existed then) failed, because
a leader was elected without the title. Four more cover a rolled-back volume with and without a reboot, a reboot of all
routers, and a reboot beside a dead voter.

One wrong guess: the first version registered a new router in the catalog only after it had caught up. The leader replicates
only to registered routers, so no router ever joined. Registration now runs beside recovery.

## Answers from an old catalog

Until now a router that found no leader within 3 s also served seeks. We had taken its cost for that of any router without a leader.
That was wrong: a running router lags by the length of a partition, and a restarted one by its whole downtime, with no partition at all.
It gave two wrong answers:

- It delivered a link that had been revoked while it was down.
- As a gateway it left the packs of later titles out of the directory, and as a coordinator it never repaired them. A router that had
  kept running then found fewer holders of those packs, or none.

Only the last option was built.

| Option | Why not |
| --- | --- |
| Silence until a leader answers | Repair stops, as above |
| Serve if the catalog equals that of a router that kept running, or copy that catalog | With five voters both may have missed a commit of the other three. It would spread one stale catalog to further routers |
| Fetch only the denylist from running routers | The same, and a second replication protocol |
| Accept viewers and deny each request | A viewer whose two routers both deny stays with them, although a third could answer |
| **Refuse the session until a leader or half of the voters prove the catalog current; take tabs unless a running router has a later revision** | Chosen |

Half of the voters is enough because every quorum includes one of them. It needs logs that are known to be complete, and a majority of
those would elect a leader anyway, so the rule adds availability only with two or four voters. It also ends the wait for the election
after a restart of all routers.

Tabs are refused only for a missing revision, not for any missing entry. After a power failure during an upload, one router may be a
reservation ahead of all others, and it could not carry every tab alone.

The cost: after a reboot of two routers beside a dead third, viewers wait for `routers confirm`. The test that required them to be served
now requires a refusal. `crates/apps/cli/tests/routers/stale_catalog.rs` has it and three more.

## Admission before Raft's first metrics

On an overloaded machine `copied_directories_of_all_routers_need_confirmation` failed once: the router logged `disk=Unverified` and led the
catalog 200 ms later. `Raft::new` of openraft returns before its task has published any metrics, and a probe reads the voters and the last
log ID from them. With no voters, no voter was missing and no majority was unverified, so the bound was an empty log. The same race
could have let a rolled-back router vote while the others were down. `Replica::start` now waits for one request to Raft's task, which
is answered after the first metrics. A runtime with one thread reproduces the empty probe every time.

## What `routers wait` proves

Two tests failed now and then because the command reported readiness too early.

- It took the list of routers from any router's catalog, once. A router that had just restarted omitted one that had joined since. The list is now a linearizable read in every poll.
- During a joint configuration the status lists the union of both sets of voters, so three routers looked complete while a quorum still needed the first.
  Partitioning that one left no leader, in 3 of 500 runs. The command now also waits for the final configuration, and for every router's admission.

## Restore

A restored catalog may be behind the tabs. Two rules keep that harmless:

- The next serial jumps to the Unix time times 2^20. Adding a constant would collide when one backup is restored twice.
- The skipped range is unknown, not removed, and so are the packs of uploads in progress at the backup, which may have been
  saved afterwards. Tabs delete only removed packs.
