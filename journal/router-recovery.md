# Routers that return with an empty or old disk

## Problem

Raft assumes that a node remembers what it acknowledged. Take three voters: a title is committed on the leader and on A, while C
is down. The leader stops, and A returns with an empty or older disk. A and C elect C, and the title is gone, although its
owner was told that it was saved. Pack serials would then be assigned twice.

The same argv must also work after an ordinary restart, and a restart of all routers must end with a leader.

## Options

Only the last one was built; the others were rejected on paper.

| Option | Why not |
| --- | --- |
| A new Raft identity for an empty disk, which rejoins as a learner (the starting design) | Does nothing for an old disk, which has the old identity on it |
| A new identity at every start | After a restart of all routers no old voter exists to admit the new ones |
| A boot counter that peers remember | Misses a copy taken during the last boot, and the peers that know may be the ones that are down |
| Never vote after a start until all other voters or a leader have answered | Safe, but one dead voter and one restart then stop a three-router cluster for good |
| **That rule, with a timeout only for a disk that is demonstrably the original** | Chosen |

With the chosen rule the Raft ID is simply the router ID, and no membership change is needed. A starting router is silent until
it has an upper bound of what it may have forgotten: the log and vote of a leader that a quorum confirms without it, or the
maximum over all other voters. It takes entries at once, but campaigns only when its log has reached that bound.

## Telling the original from a copy

1. First version: the log file stores its own inode and creation time. That detects a replaced file, but not a backup copied
   over the existing one, which keeps both.
2. Comparing ctime with mtime would detect `cp -a`, but not `cp`, and a `chown` of every router would stop the cluster. Not built.
3. Now: the log names an empty marker file by inode and creation time, and the router replaces the marker at each start and
   within 2 s of each log change. An old log names a marker that was deleted, and restoring that marker gives it a new creation time.

The rollback of a whole volume restores the marker too. Peers then expose it, unless they are unreachable for 3 s.
`docs/recovery.md` states this limit.

If a majority of the voters is unverified, no bound exists. We considered skipping serials and continuing automatically, and
decided against it: a missing mount at boot looks the same, and continuing would fork the history. The routers wait, and name
the two commands that resolve it.

## Evidence

Three tests in `crates/cli/tests/routers.rs` stage the scenario above on real processes: an empty directory, replaced files and
overwritten files. With a seeded bug that treats every disk as the original, the first two (all that existed then) failed, because
a leader was elected without the title.

One wrong guess: the first version registered a new router in the catalog only after it had caught up. The leader replicates
only to registered routers, so no router ever joined. Registration now runs beside recovery.

## Restore

A restored catalog may be behind the tabs. Two rules keep that harmless:

- The next serial jumps to the Unix time times 2^20. Adding a constant would collide when one backup is restored twice.
- The skipped range is unknown, not removed, and so are the packs of uploads in progress at the backup, which may have been
  saved afterwards. Tabs delete only removed packs.
