# The catalog on archive nodes

## Problem

A restore lost every title that was saved after the backup, although the archive had its packs, and it revived revoked links.

## Options

These were compared on paper; only the chosen ones were built.

| Question | Option | Result |
| --- | --- | --- |
| Role | A Raft learner | Needs the cluster secret and a local disk, and Raft would overwrite it from a restored or rolled-back leader |
| | Rebuild from the archived manifests | They have no revocations, deletions or members |
| | **Opaque files: a backup, then log segments** | Works in a bucket. The archive decodes nothing, and its snapshot is an ordinary backup |
| Transport | Messages on the tab's session | A snapshot of 6 GB needs its own flow control, and a router that is being restored has no core to accept a session |
| | **HTTP long polling** | Streams in both directions. The simulator does not cover it, so its tests use real processes |
| Acknowledgement | To the leader | Lost with each election, and other routers cannot show it |
| | **The polled router tells all others** | One small request per router and poll |
| Replay | As commands in the restored cluster | Serials and results would differ from the confirmed ones |
| | **Before Raft starts, as a second restore** | Uses the restore's own code, and nothing is served meanwhile |

A position is a history, an index and a hash of that entry. Term and index were the first idea, but a rolled-back cluster elects the same term
again. Each restore records the position from which it started, so a router can tell whether a catalog includes an archive's log. If it does
not, the archive keeps its files and follows no further.

One archive's acknowledgement confirms a command, so a restore waits for all enrolled archives: any one may be the furthest ahead.

## Archives that a backup does not list

The first version gave such an archive 5 s to connect, and otherwise served the backup. Every backup from before the upgrade lists no
archive, so a slow start lost titles and revived revoked links, and the cluster went on serving them after the archive reported the conflict.

| Option | Result |
| --- | --- |
| A longer wait | Any duration can be too short |
| Merge the two logs when the archive returns | Both can change one title, and links are revived until then |
| **Wait for one archived catalog, unless the operator declares that there is none** | A cluster without archives needs `--backup-only` |
| **Refuse all sessions during a conflict** | Also covers a wrong declaration and a rollback of all routers. A holder of the archive token can stop delivery until it is retired |
