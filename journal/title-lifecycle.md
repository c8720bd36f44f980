# Deletion, retention and fresh keys

## Problem

Four faults had one cause: the catalog forgot, and read its own silence as a fact.

- A pack without a row counted as removed, so a damaged catalog deleted films everywhere.
- A deletion erased the title's epochs. The same file uploaded again had the same keys and root, so its old links worked.
- Leases ended by the leader's wall clock.
- A deletion reached the archive within seconds.

None of these choices was decided by timing, so this entry has counts only.

## Removal

| Option | Cost | Result |
| --- | --- | --- |
| A row per removed pack | Grows for ever, by about 500 rows per feature film | Rejected |
| Merged ranges of serials | About one row per deleted title, one lookup per query | Chosen |

## Roots and keys

| Option | Result |
| --- | --- |
| A table of deleted roots | Stops tickets, but the keys still return, and a rollback still needs a made-up fingerprint |
| A random salt per epoch | Two devices would no longer produce the same chunks |
| The header names its parent root, and the first source salts the epoch | Chosen. A hash chain cannot repeat a root, so one tombstone per title replaces the table, the revision count in a commit and the rollback fingerprint |

The salt cannot separate two rotations of one file if routers hide the first. The device's own record of epochs does.

## Clock

The leader logs a step of 5 s while a lease or a retention is pending: 17,280 small entries a day. Steps of 10 minutes for retention alone were
rejected on paper: a lease that starts just before such a step would lose 10 minutes, and shortening the step at each upload would make a busy
cluster's clock run slow. A deadline includes one extra step, so it never comes early. The clock stops without a leader, which made the new
leader's grace period for leases unnecessary.

## Migration

Migrating when a router opens its store was the first plan. Replicas stop at different log entries, so one would have applied a deletion by the
old rules and another by the new ones. The migration is therefore a step in the log, and the old entries before it replay by the old rules.

## Removed members

Refusing every ticket of a removed member would contain a stolen key fully, but it also ends paid rentals whenever someone leaves the cooperative.
Logging each ticket would make `grant` a write, and would still admit the tickets that a thief signed before the removal. So a removal refuses
commands, and a takedown also stops delivery.

## An owner's signature

Naming the configured URLs in the signature would have refused every alias, such as a load balancer. The signature names the URL that the
client connected to, and a client that used an alias reconnects at the router's own URL. A router could still send the client on to another
cluster, so the device also remembers the cluster's ID.
