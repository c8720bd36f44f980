# The archive token could stop all delivery

**Found by** a model-run audit of the journal.

**How it showed:** In a test against an in-process router, a poll with an invented position recorded a conflict.

**Cause:** Routers believed any position.

**First fix:** Each file's label has a MAC of its position under the cluster secret. A conflicting position without a valid
MAC gets 409 and records no conflict, unless the catalog already awaits that archive or lists it as conflicting. That
exception keeps rollbacks detectable across an upgrade or a new secret.

**Cost:** File names grow by 34 characters. The MAC is required only in a cluster that 0.3.0 created with its current
secret, until its first restore or reboot of most voters; see [new-secret-hides-archive-conflict](new-secret-hides-archive-conflict.md).

**Second fix:** With [one comparison](../catalog-recovery.md), routers sign positions and the catalog records each secret's public key. Any other
position stops deletion and raises an alert, but stops no running cluster. The argument below still holds: this chooses the
other side of it, for the now smaller set of positions that nothing verifies.

**Tests:** `invented_position_stops_deletion_but_no_router`, and
`position_under_an_unknown_cluster_secret_raises_an_alert_and_stops_deletion` for the cost.

**Also:** The token still enrolls a node, which routers await after most voters reboot. A label of a log that the
operator has discarded stays valid until the secret is replaced.

## Why no rule serves both cases

Routers with a catalog C, from 0.2.0 or from an earlier secret, get a poll from a key that C does not list. Two histories
lead to that poll:

1. The cluster went on from C, under 0.2.0 or under a secret that has been replaced since. An archive enrolled, and stored a
   revocation. The routers were then rolled back or restored to C. They must stop, or a revoked link plays.
2. A holder of the token downloaded C, as every archive does. It ran its own routers on C, with 0.2.0 or a secret of its own,
   and gave them the same commands, which are not signed in the log. The real routers should keep serving.

In the first history the routers have lost everything that depends on what followed C. Their state, the poll and the archive's
files therefore have the same distribution in both, and any rule gives both the same answer. In 0.3.0 routers stopped, because a right
answer comes before availability. `archives retire --force KEY` ended the stop, and a new secret ends the token.

| Design | Result |
| --- | --- |
| Always require the MAC | Built first. It served a revoked link and deleted a saved title, 5 of 5: [new-secret-hides-archive-conflict](new-secret-hides-archive-conflict.md). |
| Demand the archive's log as proof | Not built. The second history has such a log. |
| Sign positions, and keep each secret's public key in the catalog | Not built. It verifies only the secrets that C knows, and nothing from 0.2.0, so the second history still has to be believed. |
| Keep the earlier MAC keys in the routers' data directories | Not built. The rollback or restore loses them too. |
| Believe such a position only if the catalog records a restore or a reboot of most voters | Not built. It protects a cluster only until its first reboot, 0.2.0 recorded none, and it would hide the rollback of a snapshot that includes memory. |

The argument also applies to a cluster that has returned to its first secret, with a catalog from before the change. So a
restore or a reboot of most voters also ends the need for a MAC: [first-secret-hides-archive-conflict](first-secret-hides-archive-conflict.md).

A second model-run review checked this argument, and looked for evidence that the first history has and the second cannot
produce. There is none that the manual guarantees: a restore needs only an archive's files, and may replace both the secret
and the operator's key. The second history is that documented restore, run by somebody else.

| Evidence | Why it fails |
| --- | --- |
| Commands that their owner or the operator has signed | 0.2.0 logged none, and after `--replace-operator` a real takedown has a signer that C does not know. |
| A certificate of each secret, signed with the operator's key | The same two cases have no certificate that C can verify. |
| The former secrets in `router.toml` | A secret may be replaced because it is lost, the file is restored with C, and 0.2.0 has no MAC. |
| Serve on, but honor the withdrawals in the unverified log | The second history can take down every title. |

The argument holds only for routers that cannot exclude a rollback. A cluster that has changed its secret and has never
rebooted could exclude all but a snapshot with memory, which is the last design of the first table.
