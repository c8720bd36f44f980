# Only one database acts

## Problem

After a restore on a new machine, the former one booted and refunded 3 of 3 of the new one's purchases. A rehearsal of the backup did the same.
The two cases need opposite winners: the newer database in the first, and the older in the second. So no generation number can decide.

## Options

| Option | Result |
| --- | --- |
| A generation in Stripe's metadata or at the routers | Stops the former machine, but a rehearsal stops the real storefront |
| A claim at the routers, which a running storefront vetoes within some seconds | Needs a title that both databases have. A rehearsal during a restart or a pause stops the real storefront for good |
| An option that marks a rehearsal | The default would stay unsafe |
| **The database that answers at the public URL acts** | Chosen. Viewers and Stripe reach that one, the operator switches it anyway, and a wrong verdict heals |

A stored ID would not tell a file's copy from its original, and a token for each process is in every backup of it. So each probe stores a new token.

A storefront that cannot reach its own URL, as behind some NATs, must sell. Without an answer the previous verdict therefore stays, and a new copy acts.
If two do act, neither refunds the other's purchases, because a recreated order is replayed and an unknown product is held for 7 days.

## Limits

Two copies that each find themselves at their public URL both act, as do two without one. Each instance costs one request and one write every 3 s, and
a former database learns of its successor up to 5 s late.

## Later amendments

A copy behind a NAT never gets its own reply. Any request for the public host could replace that, but stale DNS caches still send those to a former machine,
which would then act during each restart of its successor. So it counts only for a restored copy to which the URL has never led.

A backup of 0.4.0 has no URL, so its copy probes the one that its machine is configured with. If 0.4.0 itself answers there, it has no probe, and the same public key in its `config.json` counts instead.

A database now stores its URL, and probes it once before it adopts another. Probing it for good would let a returning machine stop its successor.

Two PostgreSQL hosts can both accept writes.

| Choice of a host | Result |
| --- | --- |
| The first | A rebooted primary split the storefront, and fed its backups |
| The highest timeline | Built first. A standby that was promoted by mistake displaced the primary that served |
| The timeline that an instance has last used, compared every 10 s | Built second. A rehearsal, one refused connection or a returning server each moved a healthy instance to stale data |
| At a start, the latest use by a database that is not read-only | Built third. One refused connection moved an instance to a promoted copy, a paused one returned to the former primary, and a new one made that the latest used |
| **Terms, and discarding the other host** | Chosen; see below |

## Terms

All three earlier rules ranked hosts by something that the wrong host can gain by accident: a timeline by a promotion, a use by any process that reaches it.
And each only read, so whatever an instance had learned was gone when the right host did not answer. The invariants are now:

1. An instance runs transactions only in the highest term that it has seen. Only a failover or a restore by a process with several hosts starts one.
2. A host that accepts writes while the one in use still commits is discarded, by a write to that host.
3. If two hosts may each have rentals that the other lacks, neither is used.

The periodic comparison is back, but it can only move an instance to a higher term. One pure function chooses among the hosts that answer.

| Considered | Why not |
| --- | --- |
| Try no other host after SQLSTATE 53300 or 57P03 | A crash of 2 s beside a promoted copy gives neither, and a primary that hangs in its shutdown would block a failover |
| Raise the own term instead of writing to the other host | It protects only instances that remember it. A new container during the primary's restart would take the copy, and lead all others there |
| Discard a copy only once it lacks a rental | A purchase in the last 2 s before the primary's crash is lost, and revocations are no rentals |
| Use a rebooted server only once all others answer | It needs no file, but the current primary's restart beside a dead former one is an outage |
| Count terms instead of dating them | A restore on a new machine cannot know the term of the server that may return |
| Accept a former primary after a timeout | After a power failure the hosts boot in any order, and the purchases since the failover would be given up by a timer |

The order of the comparison matters. The other host must accept writes *before* the own one commits. The other way round, an ordinary failover
between the two steps discards the promoted standby. A primary that waits for its only synchronous standby commits nothing, so that case stays a failover.

A former primary has every commit that its standby had, so a server of the previous term that lacked one was first accepted as a restored base backup.
That [lost a purchase](bugs/restore-makes-former-primary-a-backup.md) in an independent test, and was removed: a former primary with an old disk looks the same. Such a restore needs the operator's statement.

**Costs.** Promoting a standby before the primary is stopped is an outage until the operator runs one statement, if an instance has seen both. Each instance opens a connection to each other host every 2 s.
A failover from a stalled primary took 6.1 s, and 10.0 s with a silent name server, in one run each on a debug build.

**What remains.** A new instance that reaches only a former primary which nobody has discarded sells there. It has no record of the failover, and waiting for all hosts would make every dead standby an outage.
