# When a revocation returns

## Problem

Each router checks tickets against its own replica of the catalog. `revoke` and `delete` returned once the entry was committed and the
caller's router had applied it. In the fourth [promise check](promise-check.md), 10 downloads that started up to 10 ms later were delivered.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| A read barrier for each opened title or seek | Adds a round trip to the leader, and reads would need a quorum |
| Read leases from the leader | Also covers paused routers, but a router that is cut off would stop serving, against P4 |
| Wait for the leader's replication metrics | They show what a follower has logged, not what it has applied |
| The caller's router asks the others | It may be cut off from a router that the leader reaches, and has no record of which routers are silent |
| The leader asks each router, until that one confirms or has been silent for 2 s | Chosen. Uploads and seeks do not run this code |

A fixed timeout would report success while a router with a slow disk still delivers. A router that acknowledges entries but does not apply
them therefore fails the command after 5 s.

Three cases needed more than the wait:

- A router that copies a snapshot for 40 s would fail every revocation. It confirms at once until its first freshness assessment, which
  then requires the entry. "Not serving yet" is the wrong condition: the assessment may precede the commit, and serving may follow it.
- `delete` takes "title not found" after a resend for success, and the router answered that from its own replica. It now proposes the
  repeated deletion, and the leader also delays a rejection.
- A leader that has lost its quorum finds every router silent. It returns an error, and the proposer repeats the command at its successor.

## Measurements

Five real routers were upgraded from `815b2eb` one at a time, with that version's client and tabs. Each of the 7 stages had 30 revocations,
5 uploads and a deletion, and none failed. These were debug builds at a load average of about 150, so only the large differences mean anything.

| Cluster | `revoke`, whole process (ms) |
| --- | --- |
| Old leader, 5 stages | medians 50, 55, 59, 95 and 112 |
| New routers | median 80, at most 142 |
| New leader with an old follower | median 86, at most 186 |
| A follower paused | 1,889; then 74, 79, 143 |
| A follower killed | 1,851; then 117, 95, 85 |
| The leader killed too | 2,200 with the election; then 98, 86, 76 |

A router that was paused or cut off for longer than 2 s still delivers until it has caught up.
